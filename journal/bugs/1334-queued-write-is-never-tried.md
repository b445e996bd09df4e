# 1334. A queued write is never tried after a direct one has made way for it

**Found** by a model testing writes from outside.

**Showed** with an edit that was queued behind a signed large write whose keeper had left. Once a small neighbour had refused that write, neither was saved, even beside a roomy keeper. The fix of bug 1234 brought that. A queued deletion stalled alike, also at b5f928ba.

**Cause.** A change of turn had the outbox choose anew only while it was trying some write.

**Fix.** It also does when it is trying none, and the turn is a queued write's.

**Tests.** `TestAQueuedEditIsTriedOnceAWriteWithoutAKeeperMakesWay` in `internal/lab/stories`. `TestAQueuedWriteIsTriedOnceItMayPassASignedOne` plays both cases as they were found. All fail without the fix.
