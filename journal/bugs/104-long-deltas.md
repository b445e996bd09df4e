# 104. Deltas that add up to more than a receiver takes are sent again and again

**Found** by a model testing real processes from outside.

**Showed** after several large edits, when the new second holder had an old version. A write took up to 102 s with no fault, and a second loss
96 s after the first lost a map at 11 of 18 sites.

**Cause.** Each delta was under half the body, but nothing bounded their chain. One of more than 264 KB was sent, and every receiver refused its pieces.

**Fix.** A chain loses its oldest steps until it is smaller than the version whole (`transfer/deltas.go` `shorten`). Writes, repairs, reads and an owner that
regains its items all send from that one chain. Also, a sender that answers a request for the rest of some deltas with the whole body no longer
sends only as many pieces as the deltas lacked; that was found by reading, and has no test.

**Cost.** None known.

**Test.** `TestDeltasThatAddUpToMoreThanTheBodyGiveWayToIt` in `internal/transfer`. Before the fix its last write ended unconfirmed.
