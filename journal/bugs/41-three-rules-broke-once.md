# 41. Three rules of the black box each broke once

**Found** by the black box, in 32 runs of the release.

**Showed** as `answered-before-level`, `repeat-forgotten` and `owner-lacks-item`. The records are gone.

**Cause.** Not traced. Each has a likely one: [12](12-stale-neighbour-vouches.md), a wiped owner that signed before it had its list (77), and [160](160-black-box-plans-fail.md).

**Fix.** Those three are mended. Too few runs have followed to show that these were the causes.

**Still open** after [the new order](../order.md). That removed the wait for lists, the suspected cause of `repeat-forgotten`, but a wiped owner now waits for its tip and witnesses instead.
It changed neither levelling nor how an owner gets its items back. Without the records, none of the three is shown to be gone.

**Tried again**, and none showed.

| Try | Result |
| --- | --- |
| 10,000 new seeds of `lab search` at 92606ff, and 10,000 at 0f23f51 | Three failed, for other causes: [601](601-repeat-met-last-stays-on-top.md), [603](603-queued-write-dated-ahead.md) and [463](463-young-age-after-damage.md). The search has 3 to 7 devices, and only near relations of these rules |
| The black box on seeds 41 and 42, and its drill | No breach in 8,614 cases of `answered-before-level`, 19 of `repeat-forgotten` and 5,135 of `owner-lacks-item` |

That is too little for faults that came once in 32 runs, so it stays listed. One way to get `repeat-forgotten`, a repeat that is called not saved, has since been closed: [bug 580](580-undated-repeat-called-not-saved.md).

**Test.** `TestPromises` applies all three rules, and no mark covers them.
