# 84. `restore` on a spare puts old text above the lost device's later edit

**Found** by a model testing real processes from outside.

**Showed** by the manual's revoke, replace and `restore`. A deleted item came back too.

**Cause.** It signed unchanged items as new writes.

**Fix.** Commit e7c6241 had already stopped that for a plain `restore`. What was left is [bug 173](173-restore-on-spare.md).

**Cost.** See there.

**Test.** See there.
