# 396. A queued edit waits for a list that an item of format 1 never had

**Found** by a model testing upgrades on real processes.

**Showed** when the owner of an item from the first or second release lost its disk, queued an edit alone, restarted, and met the item's backup. The edit was still waiting after 330 s, and held up later writes and a handover.

**Cause.** A version of format 1 cuts its item's list for a day (bug 85), and a queued write that only wall clocks call the later waits for a whole list.

**Fix, in part.** That cut does not count for a write that was sent as a first try after the upgrade, since no release of format 1 can have saved it.

**Still open** for a write that an earlier release queued. Its folder may have been put back, so it may be among the writes that format 1 has not listed. It waits for up to a day, and is not lost.

**Test.** `TestANewQueuedWriteAwaitsNoListOfFormat1` in `internal/custody` failed before the fix. On real processes the edit is now saved in about 4 s.
`TestAnUndatedQueuedWriteMayBeOneOfFormat1` guards the other side. `TestAWriteThatAnEarlierReleaseQueuedIsSavedOverAVersionOfFormat1` is expected to fail.
