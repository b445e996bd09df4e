# 1349. With owner and backup both dead, the last copies were evicted

**Fixed** for the own crew, as far as there is room. It takes two lost devices and no third, which is beyond the promise. **Found** by a model reading the journal (R1.8).

**Showed** in stories, in which the last holder then read its way through its budget. It lost the copies in three cases that it could have known:

| Case | Cause |
| --- | --- |
| It had restarted | A start counted as word of every owner, so the 30 minutes of [45](45-copies-never-pinned.md) began anew |
| The two had died beside it two minutes earlier | Only the length of a silence counted |
| Their items took more than a tenth of its budget | Only a revocation pinned them |

**Fix.** The start of an owner's silence is in the notes, and counts in running time (`holding/absent.go`). A member that falls silent at hand or as its battery ends has *dropped out*. So has any other, once it is unheard for two minutes. Its last copies are evicted last from then on.
After 30 minutes, those that no neighbour has pinned become backups and get a second holder, while backups fill under a quarter of the budget. An owner that comes back releases them.

| Option | Against |
| --- | --- |
| Pin them with no second holder, up to half of the budget | Built. It sends no body, but leaves them on one disk: `--order` seed 64012879 broke `one-holder-at-end` |
| A second holder for handed-over copies too | On paper. Two devices that each fill half of their budgets would fill each other's, as in bug 205. A revocation gives them one |

The first fix took more than three who left together for alive. That was a guess, and a whole party can die, so it is gone.

**What no rule can fix.** The copies fill more than that quarter and the tenth, or their owners are of another crew and they fill more than the tenth. Either the holders are dead, or they work on. The device has the same disk and frames in both. To keep every copy in the first, it must evict nothing of any absent owner in the second, and so could read nothing new in any long split.
We built that, by giving such copies the whole budget. But a device that had left a living party, and read 32 notes elsewhere ten times, kept 2 of them where it keeps 18. It is not in.

**So a person is told.** Status counts the guarded copies that it has had to evict, if their owner is a member that has dropped out, or is revoked (`TestStatusTellsOfLastCopiesThatHadNoRoom`). Other crews' owners are left out, since most of a district's are unheard at any time. That reports the loss, and does not prevent it.

**Cost.** A note for each absent owner of something held. Members that are only away for over half an hour can have up to half of each mate's budget pinned until they are back. A copy that only one mate has is then sent once, as a repair.
With this and the fixes of bugs 1731, 1750 and 1751, `waypoint --crews 4 --seconds 2700 --measure-from 900 --seed 17801` missed 2.96% where it had missed 2.91%. It saved 363 of 365 writes within 5 s, where it had saved all. That is one run each.

**Tests.** All five cases of `TestLastCopiesOutlastThoseThatAreRead` failed before, as did `TestLastCopiesOfHoldersThatDieOutOfSightAreKept`. `TestAMemberThatComesBackFreesItsPins` and `TestACrewThatDrivesOffAtOnceHasNoCopyPinned` bound the cost. `TestLastCopiesOfAWholePartyThatDiesOutOfSightAreKept` failed until the guess went.
`TestLastCopiesBeyondTheirPartOfTheBudgetAreKept` is marked.
