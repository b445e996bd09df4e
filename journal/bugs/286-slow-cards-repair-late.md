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

**The simulator therefore charges three syncs for such a call, and the stories pass only through that.** Where each costs a sync of its own, 400 notes still take over two minutes, unless they have thirds. [The promises](../../docs/promises.md#5-survives) state that limit.

| Other options | Verdict |
| --- | --- |
| Dealing repairs out over all cards | took 400 notes from 120 s to 50 in a crew of six, and did nothing for two. Removed |
| `syncfs` | it also writes every copy and other programs' data, and does nothing on FUSE |
| Bodies in the log, their files synced later | not built: after a power cut the folder alone would no longer say what is held |

**Test.** `TestHundredsOfNotesAreRepairedOnOneSlowCard` is no longer marked, and the search excuses no late repair.
