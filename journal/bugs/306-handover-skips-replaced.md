# 306. A handover leaves out what an undated edit has replaced

**Found** by a model reading the code.

**Showed** in a test: "Safe", while only the leaving devices had a body that is the latest edit if the write above it is a repeat.

**Cause.** Only what a deletion had replaced was covered.

**Fix.** During its day, such a body goes to the device that has taken the version above it, as in [its repair](54-replaced-body-not-repaired.md).

**Cost.** More to hand over where programs write with undated keys, and exit code 3 if the taker has no room for it.

**Test.** `TestAHandoverCoversWhatAnUndatedEditHasReplaced` in `internal/custody`. It failed before the fix.
