# 3291. While a record's deletion was queued, its victim was back at the wrong position

**Fixed.** **Found** by a model testing the fix of [3062](3062-deleted-record-jumps-back.md), and by its fixer beside 68afbae6.

**Cause.** The board took the deletion's place and bounds from the catalog, which still had the record.

**Fix.** It takes them from the write that waits. That costs nothing.

**Test.** `TestARecordKeepsItsLastPlaceWhileItsDeletionWaits` in `client`.
