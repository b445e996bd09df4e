# 1408. A jump of a device's position was taken for speed

**Found** by `TestALateRefreshOutbidsBusyAir`, which failed on 2 of 240 seeds.

**Showed** as a copy that was not refreshed within the story's 25 s, on busy air beside three holders.

**Cause.** The reader's position jumped, as a receiver's may when it corrects itself. Its filter turned that into speed, and overshot. A holder 10 m away reckoned it at 513 m, and rated the link at 0.14 though 85% of its frames crossed. The refresh then seemed not worth the air.

**Fix.** The track starts afresh at a fix that is 300 m off it.

**Failed.** Letting a late refresh's worth grow with its wait. That seed passed, but 3 of 240 failed.

Stories move their devices by jumps, so the fix brought out three other faults. No story was changed for them.

| Story | Seeds that failed | Cause | Fix |
| --- | --- | --- | --- |
| `TestALowBatteryCountsAThirdOnlyForSoundBytes` | 6 of 20 | Nobody had overheard a photo, so its owner tried no free third for five minutes. A mate that fetched a copy meanwhile made every third a free one | That rest lasts only while the body counts as overheard |
| `TestNoCopyGivesWayToAReadThatCannotFit` | 1 of 40 | The read evicted nothing. Two of its reader's notes were thirds, and a full card erased those at once, though it kept all plain copies | A third with a file of its own becomes a copy |
| `TestATakerThatHandsAVersionOnPassesItsDoubtOn` | 3 of 20 | By the code, a neighbour's word of doubt lapsed between two ticks, ahead of the device's report | That word has gone with the fix of bug 1388 |

**Cost.** A version may get one more handshake for a third. On a full card, such a third's room is freed only when something needs it. No whole run priced these by themselves.

**Test.** `TestAJumpOfThePositionIsNotTakenForSpeed`, `TestAThirdThatGivesWayOnAFullCardStaysAsACopy`, and those four stories, which pass on 40 seeds.
