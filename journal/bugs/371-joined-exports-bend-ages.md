# 371. `restore` of two devices' joined exports bends ages

**Found** by a model testing the operator's tools on real processes.

**Showed** when exports of two devices whose clocks differ were joined with `cat`, unpacked and restored. Ages were out by that difference, and marked as guesses.

**Cause.** The fix of bug 208 works out one exporter's clock, and uses it for every entry.

**Fix.** `unpack` numbers the joined files in the index, and `restore` times each by a listed version of its own. An export without one gives lower bounds.

**Cost.** A folder that an earlier release unpacked does not say whose clock an entry has, so what is signed anew from it gets a lower bound.

**Test.** `TestAnAgeFromASecondExportIsRightOrALowerBound` in `cmd/cairn`. Its first form, which failed, set the one clock by hand; it now reads both from an index.
