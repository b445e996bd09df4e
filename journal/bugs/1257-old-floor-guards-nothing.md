# 1257. A follow-up that had a floor from b5f928ba never guarded the board

A model testing the fix of [1064](1064-board-goes-back.md) from outside found it. A user made a correction, upgraded, and read it on the board. A device that had missed it then said "evacuated", with no doubt.

The note of a follow-up's name was made only as it got its first floor. It is now made whenever it is seen and the notes lack it. `TestAFollowUpThatHadAFloorAlreadyIsMissedOnceItHasBeenSeenOnTheBoard` shows it.

One that had not been seen since the upgrade still guarded nothing, since a floor's folder is named by a hash. The client now tries the names that would open a closed record again, for each device that it can learn of (`client/board_earlier.go`). `TestAnEarlierReleasesFloorOfAKnownDevicesFollowUpGuardsTheBoard` shows that.

It also tries labels such as `found (2)`, until two numbers in a row have no floor. In a program's own `Floors`, where a look-up may be a query, it tries only the record's owner and the writers of its statuses. `TestAnEarlierFloorInAProgramsOwnFloorsGuardsTheBoardUnderANumberedLabelToo` shows both.

**Cost.** A record's notes are read for each of its follow-ups. With floors from before the upgrade, a board also takes a status request, and six hashes for each closed victim and known device. A program's own `Floors` get six look-ups for each writer of a closed victim.

**It stayed open** for a name that none of these tries: above all, a writer that the device has never heard of. No whole fix is possible. A hash may as well be that of any item out of reach, and taking every such floor for a find would leave no record closed. A program's `Floors` cannot be listed at all.

**Fixed** by taking that cost after all, for the floors from before the notes alone. The guesses are deleted. [The entry](../board-named-status.md) has the options and the cost. `TestAFollowUpThatWasLastSeenBeforeTheUpgradeIsMissed` and `TestAnEarlyFloorThatTheCatalogHasNoNameForLeavesNoRecordClosed` in `client` show it.
