# 327. A folder that rsync puts back is not noticed

**Found** by a model testing the fixes on real processes.

**Showed** after `rsync -a --delete` put back a folder from before an edit made beside a stranger. The old text was served as just checked. After `rm -r` and `cp -a` it was not.

**Cause.** From reading the code: `WholeSince` looks only at the change time of `format`, which a tool that skips unchanged files leaves alone.

**Fix.** Not tried.

**Test.** `TestAFolderKnowsThatItsChangedFilesWerePutBack` is expected to fail.
