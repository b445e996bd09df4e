# 1292. A base behind one slow link saved nothing until all news had come

**Fixed.** **Found** by a model testing links from outside. With 600 notes to come at 9,600 bit/s, an urgent write got `catching-up` for 116 s.

**Causes.** Only a far end whose news had all come could vouch for a start with no neighbour. And the far end's request for a write's body waited behind all of its news.

**Fix.** A far end that no longer holds the start up vouches for it, in doubt. That request goes ahead of all but urgent news.

**Cost.** News waits for about 25 bytes for each such write.

**Test.** `TestABaseGoesOnAndSavesBehindItsOnlyLinksBacklog` failed before.

## Three round trips

Behind a backlog at 9,600 bit/s a round trip takes about 1.3 s, and a write took three: for room, for the request and for the receipt. On 3 seeds of 40 it was saved just after its wait.

**Fix.** A write of one frame now follows its offer unasked, as it does by radio (`Uplinks.Push`). The story is strict again, and passes 150 seeds of 150. Having the link drop repeated messages had left 8 seeds of 80, and was not kept.

**Cost.** Such an edit goes whole, not as a delta.
