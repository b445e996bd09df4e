# 1468. A keep waits for minutes after its holder is back, or 17 s for a lost frame

**Fixed** for keeps. **Found** by a model following up what bugs [663](663-want-circles-a-ring.md), [784](784-crossed-wants-wait-for-each-other.md) and [851](851-late-refresh-told-once.md) had left.

| Showed | Cause | Fix |
| --- | --- | --- |
| The holders at a linked site were off for 13 minutes. The kept note came 4 to 6 minutes after they were back | A want that has come to nothing rests for up to ten minutes, on the radio and again on the link. Nobody tells when a distant holder returns | A kept item rests for a minute on the radio. On a link it rests for 30 s, while half of that link's places are free. The change to links alone was too little |
| On busy air, a keep whose list was lost waited 17 s | Only late refreshes were told again | Whatever is pursued is told again after 3 s, if it outbids the price and a holder is in reach |

**Cost.** A keep of something that nobody has is asked for every minute, not every ten, and so sets far sites searching that often.

**Left as it is.** No read waits for these, and no keep.

- Fetching ahead still waits out a lost or crossed list on busy air, and rests for minutes on a link.
- A refresh whose whole body is under the price does so too. It is told again within its minute.

**Tests.** `TestAKeepOverALinkNoticesAHolderThatWasLongAway` and `TestAKeepAsksAgainSoonAfterALostListOnBusyAir`. Before, the note took over 90 s on 7 seeds of 8, and the second test failed on 7 of 8. Both now pass on 20.
`TestARefreshOverALinkNoticesAHolderThatWasLongAway` and `TestARefreshAsksAgainSoonAfterALostListOnBusyAir` are marked. They show the rest on 4 and 3 seeds of 6.
