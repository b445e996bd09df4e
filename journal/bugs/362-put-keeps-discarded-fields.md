# 362. `put` publishes a discarded write's caption or urgency, and queues a folder again

**Found** by a model testing the commands on real processes.

**Showed** in 3 runs of 3, on a lone owner with `--queue`. Queue a write with a caption, then another with a new `--key`, and discard the first: its caption is published. So is the urgency of a discarded write of the same body. And a folder that was queued with `--type` and then changed is queued again by every `put FOLDER`.

**Cause.** `mayKeepType` drops the condition for any `--key`, and `complete` copies urgency with none. The fix of bug 347 caused the last part: it adds `Cairn-After`, and `lastQueued` passes over conditional writes.

**Fix.** **Open**, and none was tried.

**Test.** None yet.
