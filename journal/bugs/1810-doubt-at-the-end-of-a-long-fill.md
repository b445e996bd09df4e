# 1810. Every site doubts during a shift's backlog

**Found** in the scale study's `shift4`, at 90f4b10e. **Fixed**: it had two causes. No answer was wrong.

**Showed** from 260 s after 32 devices came back: those at work refused 81% of their reads, and the quiet site 93%. That run was not traced. The same spell came at 55 s in one run of `mid`, and at 78 s in another, which was.

**First cause.** Each start makes claims on its level neighbours, which level devices answer at once. In a jam they are told too slowly to take each other's place, so a start had up to 21 ripe ones.
A jammed state has room for two. One that had had no turn for 12 s was told as a claim on nobody, of all owners, which no catalog can answer and every site obeys.

**Fix.** Claims take the full 500 bytes before it comes to that.
A start also repeats the question about its own write about twice as often. Five had ceased to be copiers for want of an answer, which adds claims.

**Second cause.** After that fix, `shift4` with seed 11 still refused 17% at work and 20% at the quiet site. One far device had lost the link to its anchor at 111 s, and with that its proof. No new one begins during a stream, so for two minutes it seemed to have news of all owners.

**Fix.** The proof stands while any level device that has given it verdicts is heard of, in a block or an answer. Otherwise it rests until then. With this and the second fix of [bug 2070](2070-one-way-claim-stops-a-shift.md), that seed and a new one refused none.

**Wrong guess.** That the end of the fill was to blame. In a run with a trace, all 32 ceased to be copiers only once they were level, and nobody doubted.

**Tests.** `TestClaimsThatAJamsRoomLeavesUntoldTakeMoreRoomBeforeTheyStandForAll`, `TestAProofOutlastsItsAnchorWhileItsIslandAnswers`.
