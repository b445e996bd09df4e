# 199. The undated repeat of a deletion destroys a later queued record

**Found** by a model testing real processes from outside.

**Showed** after a wipe, and also when the first sending had been put off.

**Cause.** The outbox took a deletion for new unless this disk had signed it.

**Fix.** A deletion drops only writes with earlier stamps. Within a day of a start, an undated one drops them only once it has been tried, and not found among the item's writes.

**Cost.** Until then they stay listed. An owner whose island knows nothing of the item still takes the deletion for new.

**Test.** `TestAnUndatedDeletionDropsNothingUntilItHasTurnedOutToBeNew` in `internal/outbox`, which fails with the fix taken out. The case on real processes failed before the fix, and holds with it.
