# 1292. A base behind one slow link saved nothing until all news had come

**Fixed.** **Found** by a model testing links from outside. With 600 notes to come at 9,600 bit/s, an urgent write got `catching-up` for 116 s.

**Causes.** Only a far end whose news had all come could vouch for a start with no neighbour. And the far end's request for a write's body waited behind all of its news.

**Fix.** A far end that no longer holds the start up vouches for it, in doubt. That request goes ahead of all but urgent news.

**Cost.** News waits for about 25 bytes for each such write.

**Test.** `TestABaseGoesOnAndSavesBehindItsOnlyLinksBacklog` failed before.

**Open.** Behind a backlog at 9,600 bit/s, a write's round trips take nearly all of its wait. On some seeds it is unconfirmed, and saved within 2 s more. The story is marked for just that.
Its messages are repeated two or three times within a round trip. Having the link drop those repeats still left 8 seeds of 80, and broke `TestABaseSavesAndRepairsOverAPathWithAQueue`, so it was not kept. Pausing the news during a write was not tried.
