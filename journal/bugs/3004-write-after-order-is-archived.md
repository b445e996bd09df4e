# 3004: a write after an order was saved, and hidden at once

**Fixed. Found** by a model testing retirement from outside, with `write_after_order_is_archived` and `base_serves_old_after_hidden_edit`.

**Showed** with the manual's own `curl --retry`. The write was `archived` on its own crew, also if urgent, and a base served the version before it for 94 s.

**Cause.** A write that may be a repeat gets the lowest number above its item's last. Only one that was new in this run was lifted above the order's limit.

**Fix.** Every commit is numbered above the limit, also a restore and a version that is signed again. A restore still names only the version that it knows as the one it goes over.

The other way was for the owner to recall its write as it signs. But the backup announces a version before the owner does, and a recall by an owner that does not know its past can bring back an old one.

**Cost.** An owner that has lost its disk, with no base in reach, can put a late repeat above a retired edit. The edit is kept, and flagged as displaced once a base has the repeat.

**Test.** `TestAnUndatedWriteAfterAnOrderIsNotRetired`.
