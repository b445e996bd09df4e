# The outside check with floors and a drill

## Problem

[The outside check](outside-excuses.md) held what a node said, but not that it did anything: refusing most writes as `channel-busy` would have passed.
Two excuses went beyond the one impossibility. And no plan changes a clock beside a stopped disk, omits a place or names a crew, so those promises had no outside check.

A model that read none of the node's code made these changes, from the promises and the API's reference. The seeded plans' load, timing, faults and seeds are unchanged.

## Floors

They were fixed before any run was measured against them. The channel carries 205 KB/s, and the plans lose about 3 MB every 25 s, so repairs may take 59% of it.

| Writes | Floor, % | Why | Seed 1, ce754b2 | Seed 2, c77c513 |
| --- | --- | --- | --- | --- |
| up to 20 KB | 90 | all together need about 6% of the channel; a tenth is for starts and failing neighbours | 99 | 99 |
| up to 100 KB | 40 | the time that repairs leave | 88 | 87 |
| larger | 40 | the same; the largest takes 1.3 s of its 5 | 76 | 84 |
| larger, and mostly new | 40 | deltas are cheap, and would hide them | not recorded | 73 |
| all | 75 | seven in ten are small | 95 | 96 |

One floor for all would not do: large writes are 8% of them, so all could be refused under a floor of 85%. Floors just below the measured shares would only
have repeated the code. The small class's floor, the tightest, is the one that catches a node that refuses too readily.

## Excuses

| Question | Chosen | Rejected |
| --- | --- | --- |
| When is a holder out of reach? | when none is in the owner's island throughout the request | 5 s of grace after islands join. We tried it, and it excused the drill's one real failure, a repeat saved 3 s after a start with its holder two hops away |
| May a dated repeat be saved again? | with no holder in the island, if it keeps its age and passes no later save, even a lost one | never: an owner cannot tell a lost first sending from a lost disk, so such a write could never be settled. Also the old rule, which let it pass any edit that the owner had lost |
| May an owner refuse an undated repeat with a far holder? | only as `catching-up`, and only until it has met one | for any reason, as before |

## The drill

The new promises need other faults and requests. Adding them to the seeded plans would have changed every random draw after them, and made earlier results
incomparable. So they have a plan of their own, of 32 devices and under 4 minutes, judged by the same rules.

It also showed a blind spot. `slow-restore` and `edit-not-restored` looked only at a write's last try, so a second repeat hid the first. With that mended, the first drill's
record went from no case of `slow-restore` to 7, of which 3 were broken. The first narrowing of the dated excuse had the same fault.

## Findings

| Build | Plan | Seen |
| --- | --- | --- |
| ce754b2 | seed 1 | Healthy owners refused 6 hurried writes as `catching-up` |
| 9c0d775 | drill | The lab's devices marked the age of every existing item as a lower bound |
| 9c0d775 | drill | Four dated repeats got numbers above edits that their owners had lost |
| 9c0d775 | drill | An edit of 600 bytes was put back 64 s after its owner had rejoined its holders |
| c77c513 | seed 2 | An undated write was "unconfirmed" twice, with nothing signed, and then "not saved" |
| 3fa5184 | drill | In one run of two, a wiped owner saved three repeats and lost a place, with holders two hops away behind a neighbour that had only just come back |

At f137ccb, after the fixes, the drill breaks no rule. That is one run, and the last finding showed in only some of the earlier ones.
