# 266. A follow-up to a waiting write heads another record

**Found** by a model testing the page in Chromium.

**Showed** with no fault. An edit was queued, followed up with "evacuated", and discarded. Others then saw "evacuated" above the earlier record, of other victims. A refused edit did the same.

**Cause.** A waiting write has no version for `about`, so only ages tied the follow-up to a record.

**Fix.** The outbox ties a follow-up without `about` to the waiting write of its item. It goes after that write, and is refused unless that is saved.

**Tried.** On paper, having the outbox write `about` into the type. A long caption leaves no room for it.

**Cost.** An urgent follow-up waits for its record.

**Test.** `TestAFollowUpFallsWithTheWaitingWriteThatItIsAbout` in `internal/outbox`, and `TestOnlyAFollowUpThatNamesNoVersionRestsOnItsWaitingRecord` in `internal/api`.
