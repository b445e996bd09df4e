# 1408. A jump of a device's position is taken for speed

**Open.** **Found** by `TestALateRefreshOutbidsBusyAir`, which fails on 2 of 240 seeds. One of those had become one of CI's.

**Shows** as a copy that is not refreshed within the story's 25 s, on busy air beside three holders. It is not served meanwhile.

**Cause.** The reader's position jumps, as a receiver's may when it corrects itself. Its filter turns that into speed, and overshoots. A holder 10 m away reckoned it at 513 m, and rated the link at 0.14 though 85% of its frames crossed. The refresh then seemed not worth the air.

| Attempt | Result |
| --- | --- |
| Let a late refresh's worth grow with its wait | That seed passed, but 3 of 240 failed, so it had only drawn them anew |
| [Start the track afresh](../position-jump.patch) at a fix that is 300 m off it | It ends the false speed. But stories move their devices by jumps, and two then fail on many seeds |

Those two were not fully traced, and may show further bugs. In `TestALowBatteryCountsAThirdOnlyForSoundBytes` a photo's third holder takes over five minutes, on 6 of 20 seeds.
In `TestATakerThatHandsAVersionOnPassesItsDoubtOn` a device serves a version that it reports as withheld as its doubt ends, on 3 of 20.

**Next.** Trace them, and apply the patch.

**Test.** `TestAJumpOfThePositionIsNotTakenForSpeed` is marked. So is one board of the story, on seed 2 alone.
