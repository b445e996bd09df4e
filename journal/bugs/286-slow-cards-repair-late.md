# 286. On slow cards, hundreds of small items take over a minute to repair

**Found** by the search, on about 1 seed in 15,000, once the checker timed every repair.

**Showed** as up to 100 s on one device for the last of a wiped owner's several hundred notes. The air was nearly idle, and a sync took about a quarter of a second.

**Cause.** Each body takes a sync of its own, and the survivor left them all to the owner's one card. [Bug 351](351-unsynced-second-holder.md) hid that from it.

**Fix.** A batch writes up to 32 bodies and then syncs them all at once, and about 60 small repairs are under way together. A file system with a journal serves the syncs that wait with one commit.

That was measured on ext4 on a loop device, with ten rounds of 32 files of 500 bytes, by the counts in `/proc/fs/jbd2` and `/sys/block`. No slow card was at hand, and FAT was not measured.

| 32 files | Commits | Flushes of the device |
| --- | --- | --- |
| written and synced one by one | 32 | 64 |
| written, then synced from 32 threads | 2.5 | 5.3 |

The simulator therefore charges three syncs for such a call. That left cards with no journal, where each costs a sync of its own (R1.11).

**Second fix.** On a card whose last batch took 0.2 s or more, a batch's new pinned bodies of up to 32 KB go straight into bundles, which take one sync for 64 bodies or 64 KB. The folder's format is unchanged.

**Cost.** On such a card, removing one of those bodies rewrites its bundle, and a bad sector in a bundle's table costs all its members, which are then fetched again. Fast cards keep a file for each.

| Other options | Verdict |
| --- | --- |
| Dealing repairs out over all cards | took 400 notes from 120 s to 50 in a crew of six, and did nothing for two. Removed |
| `syncfs` | it also writes every copy and other programs' data, and does nothing on FUSE |
| Bodies in the log, their files synced later | not built: after a power cut the folder alone would no longer say what is held |

**Test.** `TestHundredsOfNotesAreRepairedOnOneSlowCard` is no longer marked, and the search excuses no late repair.
`TestHundredsOfItemsAreRepairedOnACardWithNoJournal` charges a sync for each file. Without the second fix it fails for bodies of 200 and of 8,000 bytes. `TestCrashOnASlowCard` cuts the power before every operation.
`TestABodyThatWaitsForItsCardIsNoSecondHolder` looked once, after 7 s, when the card is now done. It has a slower card and looks every 100 ms, and still fails without the fix of bug 351.
