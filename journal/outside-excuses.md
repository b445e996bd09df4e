# The outside check with three excuses

## Problem

[The outside check](outside-check.md) excused whatever the promises' page admitted: four successors, a restart, 4 MB of writes, ten minutes, a deletion, an owner's
second lost disk. Each was a way to lose an edit, so a passing run proved less than it seemed to. It also let an age count from any time up to the first sight of a version.

## Choices

A model that wrote none of the node derived the rules from the promises. It read the node's code only to trace failures. The plans' load, timing, faults and seeds are unchanged.

| Question | Chosen | Rejected |
| --- | --- | --- |
| When can an owner "reach a holder"? | a good link since its start or for 10 s, or 60 s in one island | any path: progress over several hops is promised only after 60 s |
| Is a *dated* repeat that is saved again a breach? | excused where no holder is in reach, if it keeps its first age and passes no edit that its owner knows of | a breach: the owner could then never save a write whose first sending was lost |
| Must a body kept under a deletion have two holders? | only if readers are told of it | always: its owner mostly saw it, so the promise does not cover it |
| The audit's four tries | each takes its 5 s, even if the miss is told early | four quick misses, which would have tried for milliseconds |

Seven rules are new, each with a doctored record: `slow-restore`, `displaced-one-holder`, `displaced-untold`, `falsely-displaced`, `falsely-busy`, `needless-doubt` and `hasty-miss`.
`not-erased` now allows a deleted body only if it is reported. A record of the old custody, which passed the old rules, breaks `wrong-age` 154 times and `displaced-one-holder` once.

**One rule was replaced.** `saved-twice` forbade a third number for a write. An owner now signs a first save again above its own repeat, so the rule allows that one number, and only if reads show the first save's age.

## Wrong guesses

- `needless-doubt` forgot that a paused device gets level again: 23 false cases.
- The client took `displaced` in a listing for a number, and a displaced deletion for a body. That voided two runs.

## Findings

| Seen | Cause | Then |
| --- | --- | --- |
| A displaced deletion was listed as a body, with the newer version's type and place | status described it from the catalog | fixed |
| `catching-up`, "the disk is slow", on a healthy disk | a body came just before the read's deadline | fixed |
| A body was listed as displaced, but no reader was told | a dated repeat had been signed over it unseen, though the first save saw it | not seen again; readers were told in the same case at 3ac036e |
| A replaced body stays on one disk after a wipe | by design | stated in the promises |
| With 128 devices and seed 9, repairs are late | one crew loses five disks in 35 s, and repairs 80 to 140 KB/s. A body goes to a third device, and must cross again to its wiped owner | open at 3ac036e |
| With the new scheduler, so are those of 64 devices and seed 3 | under load, new holders get about 55 KB/s, where they got 95 | open at 6380de8 |
| A dated repeat got `in-progress`, but nothing was signed or tried | a refusal for busy air lost its reason when it became "unconfirmed" | open at 98dc805 |

## Runs before the new scheduler

On a shared 32-core machine with a load average of 4 to 25. [The check's page](../blackbox/README.md#results) has the later ones.

| Commit | Devices | Seed | Longest repair, s | Broken |
| --- | --- | --- | --- | --- |
| a33d115 | 64 | 1 | 52 | `displaced-untold`, before the API told of it |
| 69f1204 | 64 | 3 | 58 | the same |
| c27be8f | 128 | 6 | 44 | `needless-doubt` 1 |
| e79ccef | 64 | 11 | 23 | |
| a439b99 | 64 | 12 | 23 | |
| f1f1107 | 128 | 2 | 34 | |
| 2644d8d | 64 | 4 | 37 | |
| b1d0d48 | 128 | 9 | 67 | `slow-repair` 6, `displaced-untold` for one item, and `saved-twice` 1 under the replaced rule |
| dd3e0f3 | 64 | 8317 | 33 | |
