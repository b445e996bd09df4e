# 3426. On a full card, thirds were asked for only once, and a large read was then refused

**Fixed in part.** **Found** by CI, as `TestCopiesOnAFullCardGiveWayToALargeRead` on seed 2, after the fix of [3425](3425-third-gives-way-on-one-answer.md).

**Showed** as `no-room` on a card that held 1 MB of thirds, with both their partners in reach.

**Cause.** A request for room repeats the question of [1201](1201-third-gives-way-on-stale-word.md), but the periodic trim asked once. A third that got no answer was then firm for 10 s. Needing two answers made that likelier.

**Fix** (`holding/thirds.go`). The trim repeats its question every half second while it is open.

| Build | Failures in that story and `TestCopiesGiveWayToAReadThatOnlyJustFits`, on seeds 1 to 24 |
| --- | --- |
| One answer, asked once | 3 of 48 |
| Both answers, asked once | 7 of 48 |
| Both answers, repeated (chosen) | 1 of 48 |

Letting a full card ignore an unanswered question was rejected on paper: silence may mean that the partners are dead.

**Left.** Seeds 14, 30 and 35 of the first 36 still end in `no-room`, and are not traced. Seed 14 did so before 3425 too.

**Cost.** Up to four more short questions to a partner that does not answer.

**Test.** Those two stories.
