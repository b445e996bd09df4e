# 180. A write is published after its removal from the outbox

**Found** by a model testing real processes from outside.

**Showed** when its first sending had been put off, and went on without its client.

**Cause.** The outbox knew only of signed writes, and could not end one that was put off.

**Fix.** Such a write is listed as `may_be_saved`, and ends with the outbox's try.

**Test.** `TestAWriteThatWasPutOffCanBeTakenBackOnceItIsQueued` in `internal/custody`, which fails with the fix taken out. The case on real processes failed before the fix, and holds with it.
