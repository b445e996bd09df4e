# 1005. A deleted record stays on a card if its name is used again

**Found** by a model testing holders from outside.

**Showed** on a backup that was away during the deletion and the next write, whose body did not fit its budget. 90 s after its return the deleted text was on its card, and served for `older=ok`.

**Cause.** Only an item whose latest version is a deletion counted as deleted. The catalog already says where the present record began, but only bundles and chunks asked.

**Fix.** One function, `Store.WasDeleted`, now also decides for a backup that is let go, for a copy, at a start, and for a read with `older=ok`.

**Cost.** Such a copy is no base for a delta. The same goes for the older version of an edited follow-up, and one that `restore --overwrite` has replaced, since the catalog cannot tell those from a new record.

**Tests.** `TestADeletionErasesThoughItsNameIsUsedAgain` and `TestADeletedRecordIsNotServedAsAnOlderVersion`. The fault script `reused_name_keeps_deleted_bytes` holds.
