# 326. A follow-up put without `--queue` is saved ahead of its waiting record

**Found** by a model testing the fixes on real processes.

**Showed** while an outbox drained. The follow-up was saved at once with no `about`, and so counted as current for the earlier record.

**Cause.** From reading the code: only a queued follow-up is tied to the waiting write of its item, and `put` leaves `about` out whenever the record waits.

**Fix.** Not tried.

**Test.** None yet: it was found too late to write one.
