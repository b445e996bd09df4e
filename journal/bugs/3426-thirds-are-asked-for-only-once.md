# 3426. On a full card, thirds were asked for only once, and a large read was then refused

**Fixed.** **Found** by CI, as `TestCopiesOnAFullCardGiveWayToALargeRead` on seed 2, after the fix of [3425](3425-third-gives-way-on-one-answer.md).

**Showed** as `no-room` on a card that held 1 MB of thirds, with both their partners in reach.

**Cause.** A request for room repeats the question of [1201](1201-third-gives-way-on-stale-word.md), but the periodic trim asked once. A third that got no answer was then firm for 10 s. Needing two answers made that likelier.

**Fix** (`holding/thirds.go`). The trim repeats its question every half second while it is open.

| Build | Failures in that story and `TestCopiesGiveWayToAReadThatOnlyJustFits`, on seeds 1 to 24 |
| --- | --- |
| One answer, asked once | 3 of 48 |
| Both answers, asked once | 7 of 48 |
| Both answers, repeated (chosen) | 1 of 48 |

Letting a full card ignore an unanswered question was rejected on paper: silence may mean that the partners are dead.

**Second cause.** Six of 120 plays still failed, and no frame was lost in them. Both partners had answered and the thirds had given way, but the full card refused that change, so the store took it back. The answered question then passed for one that was asked in vain, and the thirds were firm for 10 s.

**Second fix** (`holding/thirds_ask.go`). A question counts as asked in vain only while an answer is missing. None of 240 plays then failed, on seeds 1 to 120. The guess that a read had to evict more than once was wrong.

**Cost.** Up to four more short questions to a partner that does not answer.

**Test.** Those two stories.
