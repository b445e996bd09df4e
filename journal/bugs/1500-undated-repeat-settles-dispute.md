# 1500. An undated repeat of a refused put erased a TAK word

**Found** by a model testing the clients from outside, on real processes.

**Showed** when a lone device refused a program's "all clear", while a phone beyond the split had said "gas leak". After the merge the request came again unchanged, as from `curl --retry`, and the warning left the map.

**Cause.** A repeat counted as late only by its `Cairn-Repeat-After-Ms`.

**Fix.** It is also late if the device met its key over 2 s before (`api.isLate`). A device that has lost or forgotten that receipt cannot tell an undated repeat from a first try.

**Cost.** Such a repeat leaves a dispute with the words that it was meant to replace, as a dated one does.

**Test.** `TestAnUndatedRepeatOfAProgramsWriteReplacesNothingThatMayHaveComeSince` in `internal/tak`.
