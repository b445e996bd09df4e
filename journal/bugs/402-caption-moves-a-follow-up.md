# 402. Correcting only a follow-up's caption makes it head a record that its writer never saw

**Found** by a model testing the fixes on real processes.

**Showed** with no fault, when the record had changed and the command had no floor for it, as after writing on the page.

**Cause.** The fix of bug 375 kept the earlier `about` only if the place or urgency changed.

**Fix.** The same words move on only to a version that the user has read, or that waits in the outbox.

**Cost.** To say the same of a new version, `get` it first. `put` says so.

**Test.** `follow_up_again.txtar` in `cmd/cairn` failed before the fix. The case holds on real processes.
