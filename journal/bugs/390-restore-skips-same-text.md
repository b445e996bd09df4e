# 390. A spare's `restore` takes an earlier version with the same text for the export's

**Found** by a model testing the operator's tools on real processes.

**Showed** when a hazard went from "gas leak" to "clear" and back, and a spare that knew only the first restored the third. It said "unchanged", even with `--overwrite`, and "clear" ended on top.

**Cause.** Bytes and labels were compared, whichever version was the earlier.

**Fix.** A version from before the exported one is another version. It is named, and `--overwrite` saves the exported one in its own place.

**Cost.** Such an item needs `--overwrite`.

**Test.** `restore_same_text.txtar` in `cmd/cairn`, which failed before.
