# 515. `get --out` replaces a link to a missing file, and `put` shares unfinished downloads

**Found** by a model trying other cases of bugs 427 and 415 on real processes.

**Cause.** `get` took such a link for no file, and renamed a new one over it. The list of what a folder's `put` skips lacked the names that browsers give to downloads in progress.

**Fix.** `get` first makes the link's file, as a shell's `>` does. The list has those names.

**Not chosen.** Refusing the link, as `cp` does, would stop a command that used to succeed. `Recycled`, the bin of Windows XP on FAT, is still shared, since a person may call a folder that.

**Cost.** If the write then fails, the link's file stays, empty.

**Test.** `TestSettingContentThroughALinkMakesItsMissingFile` and `TestAFolderIsPutWithoutUnfinishedDownloads` failed before the fix.
