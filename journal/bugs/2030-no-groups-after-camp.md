# 2030. Crews were no groups for five minutes after a camp

**Fixed.** **Found** by asking why only 81% of versions had four holders in `first-shift`. A rig that filled the disks without playing the camp had 99%. In a camp of four crews, no version got a third holder until 320 s after the radios came on, and until then every device was a group of its own. So for most of that time it also had no library to keep.

**Cause.** A bond is a mean over the time since the start, up to several minutes. At camp a device runs with its radio off, so it began the shift with minutes of "no closeness" to its own crew. The stories of stocking looked at disks, and not at groups.

**Fix.** Time counts only while the table remembers some link. A device that has heard nobody yet, or for a quarter of an hour, judges as after a start. `TestACrewIsAGroupSoonAfterItsRadiosAreSwitchedOn` shows it.

| `camp.py` at second 0, `--packs 4.4` | Four holders before, % | After |
| --- | --- | --- |
| 2 crews, 400 s, 7 MB, seed 31005 | 13.5 | 94.4 |
| 4 crews, 640 s, 14 MB, seed 31004 | 75.3 | 98.8 |

In the second, miss fell from 1.07 to 0.34%. Both "after" runs also have the changes of [a stocked shift](../a-stocked-shift.md). A full district was not played.
