# 335. A far read does not get the newest version after islands have rejoined

**Found** by CI, at 76562e7. The test passed at b333c48.

**Showed** in the simulator, with 600 devices: a minute after the bridge had formed, a traveller's read with a floor ended `only-older` after its 30 s. No answer was wrong.

**Cause.** The item is 142 KB, and 1 km away. Its holder was found within 2 s, and it was 100 m into the reader's island when the wait ended. In an island of 200, every device passes the want on.
A sender picks the relay that gains most for each piece, which is one that has overheard most of them already, and so stands close. The item crept across the middle island in 26 s, and all 200 devices got it.
The other far reads of that run took 2 to 15 s. With ten items of 150 KB and no split before, such reads took up to 29 s.

**Tried**, on those ten reads, one run each. None is kept.

| Change | Slowest three, s |
| --- | --- |
| None | 29, 21, 19 |
| Send only to the relays that are nearest to the read | 23, 21, 18 |
| Few relays repeat a want whose way is found | failed, 21, 13 |
| Both | 23, 21, 18 |
| Relays repeat more slowly among many | 25, 21, 13 |
| All three | failed, 21, 11 |

Those gains are within what a new draw changes. A fix needs one route that is chosen for its length, and not each hop for its price.

A strip shows it in a minute of CPU: 240 devices, 21 m by 40 m apart in five rows, and six reads of 150 KB from end to end. Holders far behind the front go on sending to relays beside them, over poor links and at nearly the front's grade.

| On that strip, two seeds | Reads that failed, of 12 |
| --- | --- |
| No change | 3 |
| A relay's want counts by how much nearer to the read it is than the sender | 5 |
| And not at all if it is no nearer, or its link is under 40% | 2 |

Neither is kept. A hop within a group counts the same whatever its length, so a want's way is a poor measure of nearness.

**Fix.** A far read now has [one route](../routes.md), chosen for its air, and only those on it relay. On the strip the slowest of seven reads takes 11 s, where it took 24.

**Test.** `TestThreeIslandsRejoinOverOneThinBridge`. Its slowest read now takes 9.8 s of its 30.
