# 362. `put` publishes a discarded write's caption or urgency, and queues a folder again

**Found** by a model testing the commands on real processes.

**Showed** in 3 runs of 3, on a lone owner with `--queue`. Queue a write with a caption, then another with a new `--key`, and discard the first: its caption is published. So is the urgency of a discarded write of the same body. And a folder that was queued with `--type` and then changed is queued again by every `put FOLDER`.

**Cause.** `mayKeepType` drops the condition for any `--key`, and `complete` copies urgency with none. The fix of bug 347 caused the last part: it adds `Cairn-After`, and `lastQueued` passes over conditional writes.

**Fix.** A `put` that takes a chosen type or urgency from a waiting write alone is conditional on that write, unless its own key waits already.
One with `--if-version` or `--if-absent` is saved only if the waiting write is not, so it takes neither from that. A file is not queued behind the same write if it would only fall with it.

**Cost.** Such a `put` is refused if that write is discarded, and stays in the outbox.

**Test.** `discarded.txtar` in `cmd/cairn`, which failed before.
