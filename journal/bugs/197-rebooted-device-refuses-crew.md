# 197. After a reboot without a real-time clock, a device refuses a newer crew

**Found.** A model testing crews from outside, on real processes.

**Showed.** It stayed in its old crew, and the new one dropped it without a word.

**Cause.** Namings are ordered by age, and its own lacked the time switched off.

**Fix.** A naming whose age is only a lower bound says so, and loses to one whose age is known, unless it descends from that. Two such namings still go by their ages.

**Test.** `TestADeviceWhoseClockStoodJoinsTheCrewThatWasNamedMeanwhile` in `internal/plan`. It failed before the fix, and the script now holds.
