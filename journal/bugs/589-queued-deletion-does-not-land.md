# 589. A wiped owner's queued deletion did not reach the saved version

**Open.** `TestAWipedOwnersDeletionOfAQueuedRepeatReachesWhatWasSaved/dated` failed once at c6fce10, having passed in the three runs before. The outbox drained, but the old backup never answered 410.

**Cause:** not traced. The test is marked.
