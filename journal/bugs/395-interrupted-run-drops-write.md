# 395. An interrupted lab run reports a write as never written

**Found** by a model running the lab's tests on a starved core.

**Showed** as `never-written`, in 4 of 10 runs in which a part stood still for 3 s from the interrupt.

**Cause.** An interrupt ends the run 200 ms later. A part that heard of that late sent operations past the end, and the hub dropped their answers.

**Fix.** They get the last rows of the history. None of 10 such runs failed then.

**Test.** `TestWhatWasSentPastAnEarlyEndGetsItsRow` in `internal/lab/emu`.
