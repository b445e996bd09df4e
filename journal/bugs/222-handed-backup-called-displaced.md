# 222. A handed-over backup is called displaced after an ordinary edit

**Found.** A model testing the tools' fixes from outside, on real processes.

**Showed.** Its taker listed it at once, and after a restart told all readers.

**Cause.** The fix for 202 held only the notice back, only in memory, and only for 30 minutes.

**Fix.** The body is marked as unjudged, on the disk, and is neither listed nor announced until the list of writes, the later version or a notice shows what it is.

**Test.** `TestAHandoverCoversABackupThatOnlyNewsHasOutranked` in `internal/custody`, now with a restart. It failed before the fix, and the script now holds.
