# 296. A crash forgets the place of a write that got 409

**Found** by a model testing the outbox from outside, on real processes.

**Showed** in 2 runs of 2. The node was killed a second after the refusal, and the undated repeat then overwrote a later queued edit.

**Cause, fix and test.** It is [264](264-refusal-before-its-note.md), which the search found at the same time. The case on real processes holds with that fix.
