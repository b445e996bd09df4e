# 1291. A van on a whole disk saved nothing for 117 s behind a slow link

**Fixed**, in three steps. **Found** by a model testing the fix of [bug 1040](1040-start-levels-with-first-link.md), which caused it. Each site had saved 6,000 notes during an outage.

**Cause.** A far end could say that it owes none of a device's own items only once the whole catalogs were compared.

**Fix.** While it cannot, its standing has the sum of those items' versions. A device with the same sum has them all, and goes on in doubt after 40 s.

**Cost.** 4 bytes in such a standing.

**Second fix.** A device that has itself written during the outage has another sum, as an old disk would. If it still waits after 10 s, the far end tells it all of its own items ahead of the comparison.
With over 500 such items it waits for the comparison, since they would take a slow link about as long.

**Third fix.** A model testing that found that a device with no radio still saved nothing, since its notes waited behind all news. They now share the half of the link that messages about backups get, which can delay news as much. `TestABaseSavesANoteWhileItOwesItsOnlyLinkABacklog` failed before.

**Tests.** `TestAStartOnAWholeDiskDoesNotWaitForTheWholeComparison` and `TestAStartAfterWritingInAnOutageDoesNotWaitForTheWholeComparison` failed before. `TestAStartOnAnOldDiskGoesOnOnlyWithItsOwnItems` guards the reason for waiting.
