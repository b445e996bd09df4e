# 274. Over HTTP/2, a write that waits out a pause gets too young an age

**Found** by a model testing the API from outside, on real processes.

**Showed** in 2 runs of 2: 5.6 s for 15.7 s, when another request had followed on the same connection.

**Cause.** The system only tells when a connection's last bytes came, and that was taken for the write's arrival.

**Fix.** Where such a write may have lain in the socket for over 2 s more, it gets its place in the order and is not carried out. The answer is 429, which says nothing of an earlier try. Its repeat can be dated.

**Still open.** A repeat that its client has not dated, or that has the key which the device made, is still too young by up to the pause, and is not marked. `TestTheRepeatOfAWriteThatWasLostInAPauseIsNotTooYoung` is expected to fail.

**Tried.** A lower bound stands for a clock that was set back, so the mark spread to other versions, and the write's time counted for nothing in a fork. A mark as a guess left the age wrong. "Unconfirmed" as the answer failed the black box, since the repeat could then be "not saved".

**Cost.** Writes over HTTP/2 that come during a pause of over 3 s, or in the second after it, must be repeated.

**Test.** `TestAWriteThatMayHaveWaitedOutAPauseMustBeRepeated` and `TestOnlyASharedConnectionLosesTheTimeOfAWriteInAPause`. On real processes the age was 5.2 s for 15.2 s before, and the write is not saved now.
