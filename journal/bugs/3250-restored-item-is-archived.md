# 3250: what `restore` had just saved was hidden

**Fixed** with [3004](3004-write-after-order-is-archived.md), whose cause it shares: a restore was not numbered above the order's limit. **Found** by a model testing bases from outside.

**Test.** `TestAnUndatedWriteAfterAnOrderIsNotRetired` has a restore too.
