# 1970. A body that a small hub had evicted was fetched again at once

**Fixed.** **Found** by the test of bug 1457, whose hub was sent 20.4 MB of edits. Before the work on a camp's LAN it had been 17.1.

**Cause.** An ask that has been met rests for a minute, so that weak wants do not fetch the same body again. To make room on a fast link, such asks were forgotten as soon as the body was stored. A small hub evicts it a moment later, and then had nothing to hold it back.

**Fix.** A met ask is forgotten only by a base, which has room for all, or once half of a link's 8,192 places are taken.

| Tried | The hub was sent |
| --- | --- |
| Remembering cancelled asks, not waiting for the disk, or no queue of wants; each alone | 20.4 MB |
| Forgetting only when half the places are taken | 17.7 MB, but a base whose disk had been full took over a minute to ask again |
| **That, and always at a base** | 17.7 MB |

**Left.** The other 0.6 MB came with the commit "pack: store the coordinates, times and UUIDs of a text as numbers", which also took 0.02 MB off the case of new items. How it does so was not traced. Bug 1457 is still open.

**Test.** `TestASmallHubFetchesChunksNoFasterThanItPassesThemOn`, and `TestABaseAsksOnlyTheOwnerThoughAllItsCrewLeadThere` for the base.
