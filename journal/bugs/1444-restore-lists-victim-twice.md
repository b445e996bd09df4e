# 1444. A victim who was restored from before an edit was listed twice

**Found** as a lead by a model testing the board from outside.

**Showed** after an export, an edit, another device's mark, `rm` and `restore`. One row had no status, and the other was that of a deleted record. A change of urgency alone did not show it.

**Cause.** A restore took all versions between the exported one and the tip for another record's ([1207](1207-restore-drops-status.md)).

**Fix.** They are its own if the owner's receipts show an unbroken row of edits. Their follow-ups count, and are marked as from before the last edit.

**Not chosen.** Trusting a deletion that names no earlier record. An owner that has lost its disk may have given the ID to another victim, whose "evacuated" would then head this one. So after a lost disk, or 16,384 writes later, both rows stay. They do after `--overwrite` too, which may be undoing an edit that was about somebody else.

**Cost.** None.

**Test.** `restore_before_edit.txtar` in `cmd/cairn`.
