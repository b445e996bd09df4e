# 1257. A follow-up that had a floor from b5f928ba never guarded the board

A model testing the fix of [1064](1064-board-goes-back.md) from outside found it. A user made a correction, upgraded, and read it on the board. A device that had missed it then said "evacuated", with no doubt.

The note of a follow-up's name was made only as it got its first floor. It is now made whenever it is seen and the notes lack it. `TestAFollowUpThatHadAFloorAlreadyIsMissedOnceItHasBeenSeenOnTheBoard` shows it.

One that had not been seen since the upgrade still guarded nothing, since a floor's folder is named by a hash. The client now tries the names that would open a closed record again, for each device that it can learn of (`client/board_earlier.go`). `TestAnEarlierReleasesFloorOfAKnownDevicesFollowUpGuardsTheBoard` shows that.

**Cost.** A record's notes are read for each of its follow-ups. With floors from before the upgrade, a board also takes a status request, and up to three hashes for each closed record and known device.

**Open** for a writer whose name the device has never heard, a label such as `found (2)`, and a program's own `Floors`. For the first no fix is possible: the hash may as well be that of any item out of reach, and taking every such floor for a find would leave no record closed. The others were not tried. `TestAFollowUpThatWasLastSeenBeforeTheUpgradeIsMissed` in `client` is marked.
