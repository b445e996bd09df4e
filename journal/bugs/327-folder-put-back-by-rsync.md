# 327. A folder that rsync puts back is not noticed

**Found** by a model testing the fixes on real processes.

**Showed** after `rsync -a --delete` put back a folder from before an edit made beside a stranger. The old text was served as just checked. After `rm -r` and `cp -a` it was not.

**Cause.** Only the change time of `format` was looked at, which a tool that skips unchanged files leaves alone.

**Fix.** The log notes when its own file was made, so one that a tool has replaced shows. One that was overwritten in place shows by a time of writing that is earlier than its inode's change.

**Left.** A tool that skips `format`, writes in place and keeps no times leaves no trace, like [an image](142-wiped-owner-vouches.md).

**Cost.** A `chmod` of the log counts as a copy too.

**Test.** `TestAFolderKnowsThatItsChangedFilesWerePutBack`, which failed before. On real processes, after `rsync -a --delete`, the check was 1 s before and is older than the edit now.
