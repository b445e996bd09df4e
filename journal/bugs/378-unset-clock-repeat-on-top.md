# 378. After a lost disk, a start in 1970 numbers a repeat above a correction

**Found** by a model testing the fixes on real processes.

**Showed** when a wiped owner without a clock saved a repeat, under a key that it had made, beside a stranger. The crew then read the older text. A put-back outbox did the same.

**Cause.** A key from the clock's future has an age of 1 ms. That was taken from the backup's right clock, so the repeat was numbered as new.

**Fix.** The time in a key that Cairn has made bounds the number, by the rule of bug [373](373-replay-above-correction.md). Such a repeat's age is marked as a lower bound.

**Cost.** A repeat whose key was made by a slow clock is numbered that low, though above what it was sent over.

**Test.** `TestAKeysTimeKeepsItsRepeatBelowACorrectionAfterAStartIn1970` in `internal/custody` failed before the fix. Both cases hold on real processes.
