# 355. A copy from before the upgrade is not noticed when `rsync` puts it back

**Found** by a model testing the operator's tools on real processes.

**Showed** in 3 runs of 3. Stop an owner of 2341221 or 41fce4a, `cp -a` its folder, and upgrade. Edit an item away from its backup, stop, and `rsync -a --delete` the copy back. Beside the backup, the old text is served as checked 2 s ago.

**Cause.** The old log has no `log-born` note, so `NoteOrigin` in `store/copied.go` sees no difference. A log that has just been compacted may lack it too.

**Fix.** A log without the note counts as a copy. Nothing narrower would do: 41fce4a notes nothing of its files, so `cp -r` of its folder looks just like the folder.

**Cost.** After the upgrade, a device's earlier items give their age as the time of the last check until they are edited, as after [any copy](142-wiped-owner-vouches.md). So they do after a damaged log, or a crash just after the log was written afresh.

**Test.** `TestALogThatCannotShowItsOriginCountsAsACopy` in `internal/store`, which failed before.
