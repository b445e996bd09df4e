# 289. A repeat that waits behind a deletion of a never saved item is published

**Found** by a model testing the core from outside.

**Showed** on a lone owner: a first try was refused, a correction and a deletion were queued, and then the first try's dated repeat. Others read its text.

**Cause.** Such a deletion makes no version, so only the outbox knows it. The outbox looked only when a request arrived, and only at deletions that had ended.

**Fix.** It also looks before each try. A dated repeat that cannot be ordered against the deletion is `order-unknown`, as it is against a real one.

**Cost.** None known.

**Test.** `TestARepeatThatWaitsBehindADeletionOfNoVersionStaysUnpublished` in `internal/outbox`.
