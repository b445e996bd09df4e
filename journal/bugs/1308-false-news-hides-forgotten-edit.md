# 1308. False news has an old disk put its text on top, unflagged

**Found** by a model reading the manual and the journal (R1.15).

**Showed** in the test below: an image is put back while the edit's backup is away, and a false notice comes.

**Cause.** The owner knew the news to be false, and took that to mean that its own text was the latest.

**Fix.** Unless this run has signed that text, or has heard of the backup that it started with, readers are told of a conflict with the overruled number.

**Left.** An edit that went to another backup leaves no sign. Nor does the row's other case, a queued write that an image replays after its slow clock was corrected: its disk and frames are those of a real first write. Both are flagged once the owner meets a holder.

**Why only a flag on all would end it.** The owner has the same disk, and hears the same frames, as one that has merely restarted beside its backup. So every text that overrules false news after any restart would have to be flagged, though `TestTextThatOverrulesFalseNewsIsFlaggedWhileItsBackupIsUnheard` demands that such a text is not. It takes an image, false news and a backup that has missed the edit, and the edit goes back on top once its holder is met.

**Cost.** After false news, a whole disk whose backup is away also gets the flag, until the item's next write.

**Test.** `TestTextThatOverrulesFalseNewsIsFlaggedWhileItsBackupIsUnheard` in `internal/custody`.
`TestTextThatOverrulesFalseNewsIsFlaggedThoughAnEditHasGoneToAnotherBackup` is marked.
