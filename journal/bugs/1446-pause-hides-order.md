# 1446. Of two writes that came in pieces during a pause, the earlier can end on top

**Open; an attempt failed.** **Found** by a model testing on real processes, with [bug 405](405-later-edit-refused-after-pause.md). It is a case of R1.14.

**Shows** if both came on their own connections while the process stood still for over 2 s, and the one that began first ended last. Both are kept, and readers are told of the conflict.

**Cause.** The system dates only a connection's last bytes.

**Tried:** the packets' own stamps, by `SO_TIMESTAMPNS` and a peek at the first byte. In a trial, a head was sent, its body 1 s later, and the connection was closed 0.2 s after that. The first byte bore the time of the close in all six cases: bodies of 20, 1,400 and 20,000 bytes, on loopback and on a virtual Ethernet.
So the device sees the same whichever began first. Capturing packets would need a privilege that a node runs without.

**Test.** `TestTheLaterOfTwoWritesThatCameInPiecesDuringAPauseEndsOnTop` in `internal/custody` demands the conflict, and is marked for the order.
