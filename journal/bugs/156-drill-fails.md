# 156. The black box's drill fails

**Found** by CI, which refused the work that became e7c6241.

**Showed** as "the run never put repeat-forgotten to the test", in 2 of 2 further runs. No rule was broken. Four notes of 600 bytes, which the drill
repeats after a wipe, were answered "unconfirmed" after 5 s, so the checker had no saved write to hold their repeats against.

**Cause.** The system's. A write is graded by what its owner has sent lately, and that owner had just saved 142 KB. Its notes were admitted as notes, but
then graded as large writes, which wait for endangered repairs. The drill's plan showed the same in the simulator, on 2 draws of 3.

**Fix.** Only notes count against a note. A stream of them still comes to rank as a large write. The drill is unchanged.

**Cost.** An owner that sends photos gets about 20 KB of notes ahead of repairs every few seconds, like any other.

**Test.** `TestANoteAfterAPhotoDoesNotWaitForRepairs` failed on 6 seeds of 6 before, and passes on 20. `TestDrill` passes.
