# 343. A follow-up that fell with its record heads the other record once it is saved again

**Found** by a model testing the page and the outbox from outside.

**Showed** after "Edit and save again": "evacuated" stood above a family that was still trapped.

**Cause.** The page judged it by its age, since the outbox did not tell that it was about a waiting write.

**Fix.** The outbox says so (`follows_queued`), and the page saves it as about an earlier version.

**Cost.** That holds even if its record was saved, and it was refused for another reason.

**Test.** `TestAFollowUpThatFellWithItsRecordHeadsNoOtherWhenSavedAgain` in `internal/page`, which failed before.
