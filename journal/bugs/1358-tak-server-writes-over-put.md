# 1358. The TAK server wrote an older body over a saved `put`

**Found** by a model testing TAK and the clients from outside, on real processes.

**Showed** with no fault. At a merge the server stored a program's old word again, over its newer one. A phone's repeat that waited in memory was stored over a `put` that came under 2 s after it.

**Cause.** The server's writes had no condition, and its picture lags behind the catalog and the outbox.

**Fix.** It no longer stores programs' words ([1300](1300-programs-word-without-server.md)). Each of its writes now names what its picture has of the item, by `seen` and `wrote`. If that is refused it catches up, and drops a waiting repeat or track, or gives a client's word a further item.

**Not chosen,** on paper. A condition that lasts could get an emergency refused in the outbox, when a lost disk's version turns up. So the new `now=ok` ends it once the outbox has taken the write. A look at the item ahead of each write would miss a `put` that is under way.

**Cost.** No further request unless one is refused.

**Test.** `TestTheServerWritesOverNoPutThatItHasNotHeardOf` in `internal/tak`.
