# 1488. An import on a stopped device erased a queued photo

**Fixed.** It took no fault, and came with the fix of bug 1442. **Found** by a model testing the operator's tools from outside.

**Showed.** A photo was queued under a name that had been deleted. After `import --data`, the write waited for good, and its bytes were gone.

**Cause.** That tool opens no outbox, so nothing claimed the chunks, and the import's end erased them as spent.

**Fix.** A device that is opened without its outbox erases no own chunk. The next start does that.

**Test.** `TestAStoppedImportLeavesTheChunksOfAQueuedPhoto` failed before. The tester's script holds.

**A start had the same fault,** if it had to leave queued writes in an earlier outbox folder, or could not read one's file. Their chunks went after ten minutes, or at once under a deleted name, so a write that was readable again after fsck had no body.
Such a start now claims, for that run, the own chunks that nothing names. Erasing none, as the tool does, would keep deleted photos on the disk for as long as the folder is damaged. `TestAStartKeepsTheChunksThatAnUnreadableQueuedWriteMayName` has both cases, and shows the erasing without a claim.
