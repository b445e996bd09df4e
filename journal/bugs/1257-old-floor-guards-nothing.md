# 1257. A follow-up that had a floor from b5f928ba never guarded the board

A model testing the fix of [1064](1064-board-goes-back.md) from outside found it. A user made a correction, upgraded, and read it on the board. A device that had missed it then said "evacuated", with no doubt.

The note of a follow-up's name was made only as it got its first floor. It is now made whenever it is seen and the notes lack it. `TestAFollowUpThatHadAFloorAlreadyIsMissedOnceItHasBeenSeenOnTheBoard` shows it.

**Cost.** A record's notes are read for each of its follow-ups. A floor's folder is named by a hash, so one that has not been seen since the upgrade guards only against an older version of that follow-up, and not against its absence.

**Open.** `TestAFollowUpThatWasLastSeenBeforeTheUpgradeIsMissed` in `client` is marked for that. No fix is possible: the device lacks the name, and the user has kept only its hash.
