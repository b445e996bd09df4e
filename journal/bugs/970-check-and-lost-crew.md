# 970: the outside check took a version lost with its crew for the top one

Fixed, in the check. The node kept its promises, and has not changed.

## What broke

`TestLinkedSites` failed at 5cf12010 on two of three seeds. In that plan a crew of five is 3 km from its site from 116 s on, and loses all its disks at 125 s.
What it saves in between is [lost with it](../../docs/limits.md). The check held the ending's rules against the highest version ever saved, and excused some of them.

| Seed | The record | Broken | Why |
| --- | --- | --- | --- |
| 5201 | A deletion is saved at 118.9 s. At the end all serve the version before it | `catalog-behind`, `not-erased`, `unpinned-at-end`, `unreadable-at-end` | The excuse looked for the backup in the polls, which list no deletions. `not-erased` had no excuse |
| 5202 | Edits are saved at 116.8 and 117.6 s. The wiped owner saves another at 138.2 s, which all serve at the end | `latest-not-on-top` | The last edit came as a repeat, and ended just above the surviving version. So a lost edit had the highest number |

No commit of the node brought this. Four of the six clean runs before had lost versions in the same way.

## The options

| Option | Verdict |
| --- | --- |
| Excuse those rules too | Nothing would check the item's ending, and a guess at a deletion's backup could hide a real loss |
| Keep writes out of those nine seconds | That eases the plan |
| **Hold the rules against the highest version that is left** | Chosen |

A version is left out only on proof. Every device that can have heard of it, through others, over links or at twice the radio's range, was wiped at one moment, and no later answer or file shows it.
The loss is counted as an excuse of `unreadable-at-end`. The version that is left must be readable, listed everywhere and pinned twice, and a deletion must have erased. None of that was checked under a lost version before.

## Evidence

Of 34 kept records, only these two change their broken rules on replay. The three seeds were played again at 07c8b22c, lost the same five writes, and passed. `TestEdgesOfALostCrew` has 25 doctored cases. One surviving disk, a stranger nearby, a link, a file or a later answer each makes the lost deletion a breach again. [A review](../changed-tests.md#review-of-0d804df1-to-559376ea) has since narrowed the excuse, and added cases.

## What a user sees

An item that a lost crew had deleted, unheard by others, is still there. A client that has seen a lost edit keeps its number as a floor, and a later repeat can stay below that.
