# 1229. `restore` dropped a large photo's preview, and readers were told of a displaced version

**Fixed.** **Found** by a model testing the operator's tools from outside, with a photo whose client had given the preview. When its old backup turned up, that was kept as displaced, though the bytes were the same.

**Cause.** `restore` did not send the preview, which the index has. A list signs its preview, so the owner did not know the exported version by its digest.

**Fix.** It sends it, and the command line makes a preview only for a write that has none.

**Failed.** The first half alone passed a unit test, but not the finder's script.

**Test.** `restore_preview.txtar` in `cmd/cairn`, which failed before.
