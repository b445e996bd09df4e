# 41. Three rules of the black box each broke once

**Fixed** as far as it was reproduced. **Found** by the black box, in 32 runs of the release.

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

## One of the three, reproduced

A device starts on an old disk, beside a mate that has just come back and lacks the same edit. The holders stand 103 m away. We added a writer that fills the air, and counted old answers to a read without a floor.

| The writer stands | Old answers |
| --- | --- |
| at four places where the holders sense it | 0 of 480 |
| 149 m from the device, and just beyond the holders' senses | 12 of 60; 3 of 60 if the mate starts too |

Its frames then destroy every echo of the holders, and the mate's echo makes the device level. It has not heard the holders, so it keeps to the letter of the promise, but `answered-before-level` asks for any holder on a good link.
The writer must stand in the last 5 m of the radio's range, which fits a fault that came once in 32 runs. We cannot show that it was that one.

| Greetings last | Old answers in 80 starts |
| --- | --- |
| 1.4 s, as they do | 17 |
| 2.8 s | 5 |
| 5.6 s | 0 |

The last would outlast the usual wait of every read and write after a start, so it was not kept. We found no sign by which only such a device could wait longer:
it hardly hears the writer, and one sender delays its frames by less than the radio's 20 ms. The news still comes within the minute, and a client that sends its floor is safe.

**Fix in part.** The holders can tell, since the device lacks their news and greets on without asking. They repeat their echo through two hushes, and reads without a floor wait for that (`news/unheard.go`).
[Bug 960](960-second-kind-of-refusal.md) has the old answers that are left. A read with a floor did not wait, so `min=0`, which Cairn's clients send first, had no such protection.

**Fix of the rest** (`core/echoes.go`). `min=0` now waits like no floor. A read whose wait ends first is refused, unless doubt would spare it.

| Try | Old answers |
| --- | --- |
| Spare whatever doubt spares | 2 in 720 starts. The stale mate had passed on the owner's word from before the edit |
| **Spare word from before the start only once a reader has been given it** | none in 480 starts each, at waits of 2 s, of 30 s, and of 5 s with `min=0` |

To spare no such word at all would bring back bug 960, since `needless-doubt` holds a device to a check that it has told. So an old answer is still possible to a hasty read that follows one with a floor or `older=ok`, of the same owner's items. It is then under 55 s out of date.

**Cost.** For 4.4 s after a start or a pause, a client's first read of an item waits, unless its owner is a neighbour that has answered. The item is fetched meanwhile. With a shorter wait it is refused.

Twelve further runs of 64 processes broke neither of the other two rules. In twelve simulated runs of six hard plans, no owner lacked an item at the audit.
Under [overload](42-overload-plan.md) they do, since an owner's lost items wait for the repairs.

**Then `owner-lacks-item` broke**, on seed 4671 at e725860e, on a machine that kept up. After 70 s of calm, owners lacked 16 of their items. None was lost.
Device 45 had been back since 65 s, and got 25 of its items only after 225 s. The five that were printed had two backups each, and it served them 16 s into the audit.
About 8 MB of new backups were listed in the 45 s before that rush, so its items probably waited behind repairs and thirds. Another wiped device was refused a 4 KB note four times, as `channel-busy`.
That is now [bug 922](922-wiped-owners-wait.md).

**Test.** `TestAStartingDeviceLooksBeyondAStaleMateBesideAHiddenSender` failed on 20 seeds of 20, and passed on 60 of 60 with that fix. It now also [demands the edit](../changed-tests.md#review-of-918b48be-to-5cf12010). `TestAHastyReadLooksBeyondAStaleMateBesideAHiddenSender` waits 2 s, and `TestAFloorOfZeroLooksBeyondAStaleMateBesideAHiddenSender` sends `min=0`. `TestPromises` applies all three rules, and no mark covers them.

## The third rule

Two of the three have been reproduced and fixed above, so the "one unexplained answer" is `repeat-forgotten`. Its record is gone, and the code that gave it was replaced by [the new order](../order.md). **Struck**, on this evidence, which is no proof:

`TestARepeatBesideItsBackupIsNeverANewWriteAfterALostDisk` draws the conditions of that rule: crews of 3 to 8, the sizes of the old failures (600 bytes, 9 KB and 139 KB), a wipe or a rollback, up to 30% more loss, and a repeat from 0 to 32 s after the start. In 2,000 rounds every repeat got its first version. The black box had tried the rule 19 times since.
