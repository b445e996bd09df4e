# 229. A read error as a backup meets its wiped owner buries the version that was written over unseen

**Found** by a model testing the fixes for bad cards on real processes.

**Showed** as the only copy of a saved record named `.damaged`, with no reader told, though the card worked again after 3 s.

**Cause.** The fix of bug 107 gave an unread body up once a higher version was to be served, whether or not that descends from it.

**Fix.** Its file is still set aside, so that it is never served, but it is tried again, also after a restart. Once it reads it comes back as displaced, and is judged like any other (`store/unread.go` `outrankUnread`).

A card that also refuses the renaming is [bug 1211](1211-unread-backup-removed-at-start.md).

**Test.** `TestABackupThatWasOutrankedWhileUnreadableIsJudgedOnceItReads` in `internal/custody`, which failed before.
