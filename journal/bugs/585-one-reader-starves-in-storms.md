# 585. In `storms`, one device still starves on new seeds

**Found** by the checker's rule `starved`, in whole runs of `cairn lab sim storms --seed N`. [311](311-stragglers-starve-in-storms.md) had the same symptom, and its fix was judged on one seed.

| Seed | Breaches at d3c70b5 | At c4b9392 | Device of the first ones |
| --- | --- | --- | --- |
| 7101 | 4 | 15 | 227, in both |
| 7102 | 1 | 0 | 224 |
| 7103 | 0 | 2 | 291 |

Only the first seven of the 15 were read. Each is 30 to 168 missed reads in a row, with a holder one good hop away.

**Cause:** on one seed, [backups over the budget](#a-whole-run-with-those-rules). On seed 7101 the same device starves on the same four items in both builds, which points to where it stands and not to chance. Three seeds do not show whether the later build is worse.

**Test.** `TestADeviceOverItsBudgetShedsBackupsOnBusyAir` failed without [the fix](#the-fix). `TestTheHardCasesAtFullSize`, with `-large`, plays seed 7101.

## The same breach at the slowest rate, which is fixed

At f38ae6c, `TestThePromisesHoldAtTheSlowestRate` failed: device 96 missed an item of 11 KB 33 times in a row. A trace showed that the doubling of 311 began on time, at 86 s, and brought nothing. There were three causes.

| Cause | Seen as | Rule now, once reads count double |
| --- | --- | --- |
| The raised worth lay only in the waiting read. A sender ignores that if it cannot meet the deadline, as is usual at 250 kbit/s. | The reader graded its want 143, and five holders 125 to 128, about the price. | The worth also stands for the next read, with no deadline. |
| The raised worth went untold. Other reads kept the allowance spent, and a want that had only grown counted as told. | No telling from 93 s to 126 s, while the worth doubled nine times. | The want may borrow a frame and a half, and is told again when it has more than doubled. |
| Any ended run of pieces undid the doublings. | With the first two rules, ten doublings were lost with one piece missing, on a link of 0.8. | They are undone only if no holder has a usable link. |

With the first two rules alone the test still failed; they were not tried apart. With all three the reader has the item at 111 s, 18 s before the checker would object. Nothing changes until some device has missed an item beside a holder for a minute.

**Not tried:** guarding the reader's partial transfer against eviction. Twice its pieces vanished with one missing. An edit of the item is the likelier cause.

**Cost**, one run of each seed:

| Run | Miss before | After | Breaches before and after |
| --- | --- | --- | --- |
| `small --rate 250k --seconds 200`, mean of seeds 9001 to 9005 | 76.8% | 76.7% | 0 and 0 |
| `storms --seed 7101 --seconds 260` | 50.5% | 51.0% | 0 and 0 |

In that run of `storms`, news took 4 s before and 12 s after. It starves nobody in either build, so it does not show whether these rules mend `storms`.

## A whole run with those rules

`storms --seed 7101` at 30916420 has 14 breaches, so they do not mend it. The ten that were read are all of device 227.

**Its backups are over its budget.** They come to 12.7 MB of 10 after 100 s, and still to 10.6 MB at the end. Its fifteen members had the first two items that we looked at within 46 s, so the air is not the cause.
By the code, `keepWithinBudget` then leaves no room for a partial transfer, and nothing of more than a piece can arrive; that step was not traced.

## The fix

We cut device 227's crew and the five nearest out of that scenario. It starved there too, in 40 s of one core.

| Each row adds to the last | Its backups after 150 s, of 12.8 MB | Breaches |
| --- | --- | --- |
| as it was: a move has no deadline, so it gets a tenth of the periods wherever frames wait | 12.8 | 3 |
| a device that is too full to read says so, and its moves get all that repairs and writes leave | 9.9 | 3 |
| it pleads for its whole excess at once, and repeats the same plea, in place of one random backup a second | 10.4 | 3 |
| an audit waits by the channel's present patience | 8.8, and under 10 after 50 s | 0 |

The third row made 106 new backups, and released 28. Only an audit frees a backup, and its repeat was timed once, when it was sent. The device stands between crews, and one starved moment had put that time at 166 s.
That delayed every other audit of such a device too. We had guessed that its owner distrusted the new partners.

The first 200 s of the whole `storms --seed 7101` have no breach, where 4799939e has 3, all of device 227. That is the scenario's folder cut short: `--seconds` draws another scenario. The rest of that run was not played again.

**The whole run.** At 46c14088, `storms --seed 7101` breaks no promise. It misses 32.4%, and refuses 1.7% of reads as `catching-up`, which was not traced.
