# 165. `--extent none` on a layer is undone by the next write

**Found** by a model testing the commands and the page from outside.

**Showed** after `put FOLDER` of the unchanged file, or a tick of Urgent on the page.

**Cause.** A missing extent did not count as a correction, so that layers of the first release would gain one.

**Fix.** It counts like any other correction. The page also sends the extent that it showed if the body is unchanged.

**Cost.** A layer of the first release gains its extent only with `--place file`, which is the upgrade step. `put` says so when it keeps one without.

**Test.** `TestWhatAPersonSetOutlivesLaterWrites` in `internal/whereabouts`, whose case asserted the old rule; `edits.txtar` in `cmd/cairn`; and the test of bug 164, which failed before the fix.
