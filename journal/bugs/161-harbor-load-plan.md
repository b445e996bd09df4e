# 161. Harbor's own load at 640 devices leaves reads and a keep unfinished

**Found** by the black box at 41fce4a, in one run.

**Showed** then as `unreadable-at-end`, `not-kept`, `refused-appeared`, `repeat-forgotten` and `falsely-superseded`. The last three held at b333c48 and at 8a644b8, after the fix of bug 56.
No run lost anything. At 8a644b8 the longest repair took 43 s, and these broke, on a machine that stalled for up to 25 s:

| Rule | Times | Cause |
| --- | --- | --- |
| `overdue`, `needless-doubt` | 51, 5 | Those that were printed fell in the stall. A device that has not run must get level again, and the checker knows only of the pauses that it planned. |
| `no-answer` | 1 | The checker's. A start took 14 s, and a request that was refused had left 46 ms after one that connected later. |
| `unreadable-at-end` | 117 | In part the audit's. Its listings and own items took 54 of its 60 s, so the reads from afar waited on only one or two of their four tries. Of 640 sent at once, 454 were answered on the first. |
| `not-kept` | 1 | Not traced to a cause. A keep of every note in the district lacked 69 after 70 s together, and 19 after 135 s, with half of the budget free. Its progress had stopped for 10 s at a time. Each of the 69 was on 18 devices or more, the nearest 15 to 195 m away. Bug 393's precautions are not taken among so many neighbours. |

**Fix, in part.** The checker counts a device as off while its port refuses and it has answered nothing. The audit's one read from afar always has its four waits. The plan has not been played since.

**Still open.** Whether four tries are enough for 640 far reads at once, and why the keep is so slow. Neither is a wrong answer: the reads got `channel-busy` or `no-holder`, and the keep said what it lacked.

**In the simulator**, with [routes](../routes.md): 24 crews stand 110 m apart in three rows, with two notes a device and no other load. All 384 far reads, sent at once after the keep, are answered at the first try.
The keep of all 768 notes takes 75 s and never stands still. That is ten a second, at which the plan's 1,280 need 130 s, as was seen. Their bytes need about 25 s along a chain.
Six times the allowance for such wants gave 80 s, so the lists are not the cause. The next guess is that each note takes a turn of its own at each hop. The plan itself has not been played again.

**Test.** `TestADeviceRunsOnlyOnceItsPortTakesRequests`. `TestLargePlans/harbor` is marked for the last two rules. It needs the machine to itself, so CI does not play it.
