# 260. An edit whose repeat is dated too high is overwritten by an older write's repeat

**Found** by a model testing repeats from outside, on real processes.

**Showed** in 2 runs of 2, with a client that rounds its dates up to half minutes, as the manual allows. The newer edit was erased.

**Cause.** A date was taken for the time of sending, though it is only the earliest.

**Fix.** A date counts against its own write, but lets no other pass it. For that, the write may be as late as its arrival. The outbox goes by the same rule before a deletion drops a waiting edit.

**Cost.** A write that was first sent between another's date and that one's arrival gets `order-unknown`, even if both dates were exact.

**Limit.** The version's age is still the client's word. A disk that has lost its note of the arrival goes by that.

**Test.** `TestADateThatErrsHighLetsNoOlderWritePass` in `internal/custody` failed before the fix, and the case on real processes holds.
