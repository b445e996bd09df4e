# 41. Three rules of the black box each broke once

**Found** by the black box, in 32 runs of the release.

**Showed** as `answered-before-level`, `repeat-forgotten` and `owner-lacks-item`. The records are gone.

**Cause.** Not traced. Each has a likely one: [12](12-stale-neighbour-vouches.md), a wiped owner that signed before it had its list (77), and [160](160-black-box-plans-fail.md).

**Fix.** Those three are mended. Too few runs have followed to show that these were the causes.

**Still open** after [the new order](../order.md). That removed the wait for lists, the suspected cause of `repeat-forgotten`, but a wiped owner now waits for its tip and witnesses instead.
It changed neither levelling nor how an owner gets its items back. Without the records, none of the three is shown to be gone.

**Test.** `TestPromises` applies all three rules, and no mark covers them.
