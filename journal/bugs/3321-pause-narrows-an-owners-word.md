# 3321. After a pause, an owner stopped vouching for its earlier items

**Fixed.** **Found** by CI, where seed 2 of the black box broke `needless-doubt`. Device 28 served item 1914 as just checked, and ten seconds later refused item 727 of the same owner, device 45.

**Traced** in the simulator, with a build that logs in each second any owner of which a device would spare one item from doubt and not another. On that plan it named devices 28 and 45 in one of four draws.
Device 28 starts at 124 s, so it has no earlier check. Device 45 ends a pause at 127 s, and can take 10 s to get level. Item 727 is from before its start, and item 1914 is not.
Of the owners that had not restarted, each other case that we looked at was a pause too, or a version that came after the check.

**Cause.** Until it is level, an owner vouches only for what its present run has written, since its disk may be old. A pause also ends the level, but cannot have changed the disk.

**Fix.** It is enough to have been level once since the start.

**Wrong guess.** We first took this and [the drill's failure](3320-level-device-waits-again.md) for one bug.

**Cost.** None.

**Test.** `TestAnOwnerVouchesForTheSameItemsAfterAPause` failed on 6 seeds of 6.
