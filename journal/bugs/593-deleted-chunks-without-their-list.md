# 593. A deleted body's chunk stayed on a device that had lost its list

**Seen** by the outside check of the promises, on its seed 8155 at c9f0bd4e. A device was killed while it had a chunk of a large version. The item was then deleted and written again, and the chunk was still on that disk 160 s later.

**Cause**, by reading, and shown by a story. The fix of 683 erases a chunk if a deletion has followed the version whose list named it. A device that has no such list, as after a kill or when it has only overheard the chunk, knew no version. So the chunk lingered for ten minutes after each start.

| Option | Verdict |
| --- | --- |
| Erase every unlisted chunk of a name that has ever been deleted | A relay has no list, so such a name's chunks could not cross it |
| Write the version beside each chunk | A chunk belongs to several, and its standing is deliberately never stored |
| Take the item's version at the time when the chunk is first seen | Chosen. The chunk is not from after a deletion that comes later |

**Left.** A kill between logging such news and erasing, about a second, brought back the ten minutes: see [1419](1419-crash-brings-back-deleted-chunks.md).

**Test.** `TestADeletionErasesChunksWhoseListWasLost` failed on each seed that was read before the fix, and passes on seeds 1 to 6.
