# 301. A wiped owner answers 204 to the deletion of a record that may be saved

**Found** by a model testing the core from outside.

**Showed** on a lone owner with a new disk, which queued a dated repeat and then its deletion. Back with its crew, all read the record.

**Cause.** A deletion that finds no version counts as done, although a write that it dropped may have been saved by the lost disk.

**Fix.** Such a deletion is signed although the item has no version here. So is one that drops a write with an undated key, which may be a repeat too.

**Tried.** Waiting for a holder was rejected: no device can tell whether there is one.

**Cost.** It gets 202 and waits for a neighbour, where it got 204. Others learn the name of an item that may never have been published.

**Test.** `TestADeletionOfWhatALostDiskMayHaveSavedDoesNotVanish`, and `TestAWipedOwnersDeletionOfAQueuedRepeatReachesWhatWasSaved` on real processes. Both failed before.
