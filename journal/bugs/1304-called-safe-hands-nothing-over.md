# 1304. What was saved after "Safe to switch off" was not handed over

**Fixed.** **Found** by a model testing holders from outside, at a stop and on a low battery, beside a charged device.

**Cause.** A device that leaves made no thirds for half an hour, on the assumption that its handover had covered everything.

**Fix.** It still does where a holder is going, unless a device that stays has shown the version, or it was here at the last "safe" (`handover.spares`).

**Cost.** A low device whose handover cannot end now also places its versions within its group.

**Test.** `TestWhatIsSavedAfterAHandoverIsHandedOverAtAStop` failed before.
