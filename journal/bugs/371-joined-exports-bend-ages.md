# 371. `restore` of two devices' joined exports bends ages

**Found** by a model testing the operator's tools on real processes.

**Showed** when exports of two devices whose clocks differ were joined with `cat`, unpacked and restored. Ages were out by that difference, and marked as guesses.

**Cause.** The fix of bug 208 works out one exporter's clock, and uses it for every entry.

**Fix.** **Open**, and none was tried. Each export needs its own time.

**Test.** `TestAnAgeFromASecondExportIsRightOrALowerBound` in `cmd/cairn` is expected to fail.
