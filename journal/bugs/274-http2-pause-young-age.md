# 274. Over HTTP/2, a write that waits out a pause gets too young an age

**Found** by a model testing the API from outside, on real processes.

**Showed** in 2 runs of 2: 5.6 s for 15.7 s, when another request had followed on the same connection.

**Cause.** The system only tells when a connection's last bytes came, and that was taken for the write's arrival.

**Fix.** Where such a write may have lain in the socket for over 2 s more, its age is marked as a guess. It is too young by at most the pause.

**Tried.** Marking it as a lower bound. That stands for a clock that was set back, so the mark spread to other versions, and the write's time counted for nothing in a fork.

**Cost.** It is also marked if it did come late in the pause.

**Test.** `TestAWriteThatMayHaveWaitedOutAPauseHasOnlyAGuessForItsAge` in `internal/custody` failed before the fix. On real processes the age comes with `Cairn-Age-Guessed`.
