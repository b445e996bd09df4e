# 396. A queued edit waits for a list that an item of format 1 never had

**Found** by a model testing upgrades on real processes.

**Showed** when the owner of an item from the first or second release lost its disk, queued an edit alone, restarted, and met the item's backup. The edit was still waiting after 330 s, and held up later writes and a handover.

**Cause.** A version of format 1 cuts its item's list for a day (bug 85), and a queued write that only wall clocks call the later waits for a whole list.

**Fix.** The lists are gone. A write that an earlier release queued gets a ticket at the first start, in the order of the files, and is judged like any other.

**Tried.** The first fix let the cut pass only for writes sent after the upgrade. One queued before it still waited for a day, since its folder may have been put back.

**Test.** `TestAWriteOfFormat1Or2IsSavedOverTheVersionBeforeIt` and `TestAnOutboxOfFormat3EndsAsItWouldHave` in `internal/outbox`, on files that real nodes of those releases wrote.
