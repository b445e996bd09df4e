# 148. After one slow spell, a device that only reads refuses large items for good

**Found** by a model testing real processes from outside.

**Cause.** The rate is measured on a device's own full frames. One that sends no more kept its low rate, by which a large item could not come in time.

**Fix.** A low rate is forgotten once no frame has been able to measure it for a minute.

**Cost.** On a channel that really is slow, a device that has sent no bulk for a minute takes the set rate, as after a start, until it has sent about 32 full frames. Its status does not name the slow channel meanwhile.

**Test.** `TestALowRateLastsOnlyWhileFramesBearItOut` in `internal/radio/udp`. It needs the time of a frame, which the old gauge lacked, and fails with the new rule taken out.
