# 2463. A displaced body ends on one disk

**Open.** Nothing was lost, but a displaced version is promised two holders. **Found** by [the outside check](../growth-round-outside-check.md#640-processes) at 5e5d5610, seed 44004: `displaced-one-holder` broke in 2 of 26 cases.

- **Item 21285.** Its owner lost its disk at 220 s, and saved version 454546 at 234.2 s, before it had met its earlier ones. The next write was saved 0.4 s later. At 721 s that version was displaced on device 495, and in no other folder.
- **Item 16818.** Its wiped owner wrote over it unseen at 613 s. At the audit one holder had it as displaced, and the other still as an ordinary backup. So it was on two disks, but only one listed it.

Readers were told in both cases. The cause was not traced, since the record has no frames.

**Tried to show it again.** The lab judges only versions that an owner had forgotten, and the first here was not one. So a trial build flagged every displaced body that was on one disk after the calm, where budgets were roomy. None was, in 1,200 seeds of `lab search` from 36,500. That points to the crowd's busy air, as in [bug 160](160-black-box-plans-fail.md), but does not show it.
