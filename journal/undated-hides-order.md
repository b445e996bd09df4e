# An undated write hides a repeat's order

`TestPromises` broke `unconfirmed-dropped` at 5cf12010, on seed 5203. The check was wrong, and the node is unchanged.

| Time, s | Request to the owner, which was mute from 47.6 to 65.6 s | Answer |
| --- | --- | --- |
| 47.9 | A, a first try | 503 `alone` |
| 51.6 | B, undated, with `If-Match` of a version from 30 s | 503 `alone` |
| 65.4 | B again | 200 |
| 88.0 | A again | 504 `order-unknown`, in 4 ms |

B may repeat a try from between 30 and 48 s that never arrived, so the owner cannot order the two. It signs nothing, and the client is to read and write anew. No read gave A's body.
The check took that 504 for a signed write, since it knew only a pause or a lost disk as its cause. The manual misled it, by saying only that one disk's meeting both writes is proof. It now names this case.

| Option | Verdict |
| --- | --- |
| Answer `superseded` | False if B is the earlier, like [bug 277](bugs/277-guessed-age-supersedes-pending-write.md) |
| Save A | Here it would erase the later edit |
| Take every `order-unknown` for a refusal | A needless one would pass |
| **Take it so only under a saved, undated write that was met after the first try** | Chosen. A save that is dated after that try ends the doubt |

The check now accepts that one answer, and `refused-appeared` forbids the write to appear, which it did not before. It allows a request 2 s to arrive.

**Tests.** `TestAnUndatedWriteCanHideARepeatsOrder` has nine doctored records. The old check gets three wrong, and the other six break both. `TestARefusedWriteHasNoKnownOrderToAnUndatedEditOnOneDisk` holds the node to its answer. [A review](changed-tests.md#review-of-0d804df1-to-559376ea) has since narrowed the excuse, and added a case.

**Replays.** 5203 now passes. It has a second such repeat, which had passed only because a later write overtook it. The verdicts of 5201 and 5202 are unchanged: 5202 has bug 160, with 66 s.
