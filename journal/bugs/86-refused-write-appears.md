# 86. A queued deletion that got 507 is carried out after a reboot

**Found** by a model testing real processes from outside.

**Showed** when the card failed at the last sync and turned read-only.

**Cause.** The file's removal failed too, and that was ignored.

**Fix.** Unless the removal is durable, the answer is 504.

**Test.** `TestAWriteThatMayBeOnTheDiskIsNotCalledRefused` in `internal/outbox`, which fails with the fix taken out. The case on real processes failed before the fix, and holds with it.
