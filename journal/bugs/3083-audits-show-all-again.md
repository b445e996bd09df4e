# 3083. Each audit showed every displaced commit again

**Fixed.** **Found** by a model that counted messages in a patched build, while it traced [bug 3082](3082-start-chases-conflicts.md).

**Showed** as 3,000 questions a second among eight devices.

**Cause.** An owner asked for each displaced commit at every audit, since its holder may know its time better. Each that came had the item decided anew, which sent one question for every commit that had been shown. The questions to one holder were all the same.

**Fix.** A holder that has shown a commit with a measured time is not asked for it again while the decision stands. A decision asks each holder once.

| Four devices with 40 conflicts of one item, seed 1 | Before | After |
| --- | --- | --- |
| Commits shown; questions, in the first 8 minutes | 138; 4,567 | 54; 101 |
| In the next 20 | 190; 7,480 | 16; 32 |

The commit on top is still shown once in each audit. That has the item decided anew, and so repeats a question that was lost.

**Cost.** The owner remembers each such commit and holder.

**Test.** `TestAuditsOfManyDisplacedVersionsTakeFewMessages`.
