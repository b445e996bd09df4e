# 355. A copy from before the upgrade is not noticed when `rsync` puts it back

**Found** by a model testing the operator's tools on real processes.

**Showed** in 3 runs of 3. Stop an owner of 2341221 or 41fce4a, `cp -a` its folder, and upgrade. Edit an item away from its backup, stop, and `rsync -a --delete` the copy back. Beside the backup, the old text is served as checked 2 s ago.

**Cause.** By reading, the old log has no `log-born` note, so `NoteOrigin` in `store/copied.go` sees no difference. A log that has just been compacted may lack it too.

**Fix.** **Open**, and none was tried. A log without the note could count as a copy.

**Test.** None yet.
