# 286. On slow cards, hundreds of small items take over a minute to repair

**Found** by the search, on about 1 seed in 15,000, once the checker timed every repair.

**Showed** as up to 100 s on one device for the last of a wiped owner's several hundred notes. The air was nearly idle, and a sync took about a quarter of a second.

**Cause.** Each body takes a sync of its own, and the survivor left them all to the owner's one card. [Bug 351](351-unsynced-second-holder.md) hid that from it.

**Fix, in part.** Once four bodies wait for a peer's card, repairs are dealt out evenly over all good neighbours, and those that have waited 5 s go elsewhere too.
In a crew of six, 400 notes now take about 50 s, where they took 120.

**Still open** where there are too few cards: at four syncs a second, one card takes 240 bodies in the minute. More would need several bodies in one file, which was not tried.

**Tried.** Only shunning the slow peer left 48 of the 400 late, since the next peer then got them all.

**Cost.** Some backups are made that the owner later releases.

**Test.** `TestRepairsGoToOtherCardsWhileOneIsBackedUp` failed without it. `TestHundredsOfNotesAreRepairedOnOneSlowCard` is marked, and the search lets a late repair pass only on a seed whose items take one card over 30 s, and only if it is made within that time of being due.
