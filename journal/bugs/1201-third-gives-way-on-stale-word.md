# 1201. A third gives way though both other holders have died unseen

**Found** by a model reading the journal of [bug 532](532-third-gives-way-as-last-copy.md), and then shown in a story.

**Showed** when the owner and its backup walked off and died. The third evicted the last pin for a full card.

**Cause.** Silence was no word against a holder, for half an hour.

**Fix.** A third gives way only if one of the two partners has said within 10 s that it stays.

**What is left.** A repair may use word of up to two minutes, since its version is known to be on one disk. When repairs took no room from such thirds, `TestThirdsGiveWayToWritesAndRepairs` left seven versions on one device.
So both partners dying, and a third disk being lost beside a full third within those two minutes, can still cost the pin.

**Cost.** While both partners are away, a third takes room as a backup does.

**Test.** `TestAThirdGivesWayOnlyOnFreshWordOfBothPartners`.
