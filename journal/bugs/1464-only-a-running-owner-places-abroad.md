# 1464. A version stays in one crew if its owner is off, or has restarted

**Open.** This is the rest of R1.9. The loss of a whole crew is beyond the promise. **Found** by a model reading the journal.

**Showed** in a story. A map is saved, and its owner is switched off or restarts. Another crew then stands beside them for a minute, and gets no pin.

**Causes.** Only the owner places a version abroad. And all that was saved before its start is a backlog, which waits for two quiet minutes. Nor does a link carry a third.

**Priced only.** With no backlog, so that every version counts as new, `harbor --crews 8 --seconds 900 --measure-from 300 --seed 51` missed 18.58% against 15.60%, in one run each. Both builds had the trial for [bug 1443](1443-loss-out-of-reach.md). No story was played with it, and it is not in.

**Not built.** Any member could place a version, or a version could count as new by its age. The second would set off a round of copying at each start of a crew with recent work.

**Test.** Both cases of `TestAMeetingTakesAVersionAbroadWhateverBecameOfItsOwner` are marked.
