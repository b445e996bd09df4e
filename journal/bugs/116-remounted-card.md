# 116. After its card is mounted again a node never saves

**Found** by a model testing real processes from outside.

**Showed** as unconfirmed writes with nothing in status, and a folder that a second process could open.

**Cause.** Files were reached by path, but the lock and the folder's sync went through a handle of the old mount.

**Fix.** Each change and sync checks that the path still leads to the locked folder (`disk/mount.go`). If it leads to the same folder on a new mount, the node locks that, fails the sync that
spans both, and writes its log afresh. Any other folder, such as the bare mount point, is left alone, and status says that the data folder is gone.

**Cost.** One `stat` for each change. A mount that changes the folder's ID is [1420](1420-remounted-card-has-another-id.md). Only ext4 was tried.

**Test.** `TestACardThatIsMountedAgainNeedsNoRestart` in `internal/fieldtest`, and `TestNothingIsWrittenToAFolderThatHasTakenThePlace` in `internal/disk`, which failed before.
