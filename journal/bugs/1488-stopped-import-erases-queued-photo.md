# 1488. An import on a stopped device erased a queued photo

**Fixed.** It took no fault, and came with the fix of bug 1442. **Found** by a model testing the operator's tools from outside.

**Showed.** A photo was queued under a name that had been deleted. After `import --data`, the write waited for good, and its bytes were gone.

**Cause.** That tool opens no outbox, so nothing claimed the chunks, and the import's end erased them as spent.

**Fix.** A device that is opened without its outbox erases no own chunk. The next start does that.

**Test.** `TestAStoppedImportLeavesTheChunksOfAQueuedPhoto` failed before. The tester's script holds.

**Not tried.** A start that must leave queued writes in an earlier outbox folder claims none of their chunks either.
