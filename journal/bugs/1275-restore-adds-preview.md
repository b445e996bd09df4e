# 1275. `restore` gave a preview to a photo that had none

**Fixed.** **Found** by a model testing the operator's tools from outside, after [1229](1229-restore-drops-preview.md).

**Showed** with a large PNG that was saved over HTTP, deleted and restored. A list signs its preview, so the restored version was not the exported one.

**Cause.** The command line made a preview for every large write without one.

**Fix.** It makes none for a write that restores a version.

**Test.** The second half of `restore_preview.txtar` in `cmd/cairn`, which failed before.
