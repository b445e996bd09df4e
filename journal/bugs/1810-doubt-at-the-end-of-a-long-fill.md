# 1810. Every site doubts during a shift's backlog

**Found** in the scale study's `shift4`, at 90f4b10e. **Fixed**, as far as it could be played again. No answer was wrong.

**Showed** from 260 s after 32 devices came back: those at work refused 81% of their reads, and the quiet site 93%. That run was not traced. The same spell came at 55 s in one run of `mid`, and at 78 s in another, which was.

**Cause.** Each start makes claims on its level neighbours, which level devices answer at once. In a jam they are told too slowly to take each other's place, so a start had up to 21 ripe ones.
A jammed state has room for two. One that had had no turn for 12 s was told as a claim on nobody, of all owners, which no catalog can answer and every site obeys.

**Fix.** Claims take the full 500 bytes before it comes to that.
A start also repeats the question about its own write about twice as often. Five had ceased to be copiers for want of an answer, which adds claims.

**Wrong guess.** That the end of the fill was to blame. In a run with a trace, all 32 ceased to be copiers only once they were level, and nobody doubted.

**Test.** `TestClaimsThatAJamsRoomLeavesUntoldTakeMoreRoomBeforeTheyStandForAll`.
