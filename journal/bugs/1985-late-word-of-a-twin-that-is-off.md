# 1985. Late word of a twin that is off stops writes again

**Open.** **Found** by `TestTwinsFarFromTheVansOfLargeSitesNoticeEachOther` on seed 3, and on no other of seeds 1 to 6.

**Shows** with twins 13 hops from the vans of two linked sites. One is switched off, and the other stops reporting it within 50 s. From about 110 to 135 s it reports the twin again, and a write ends `not-saved`. The refusal is needless, but loses nothing.

**Cause.** `takeOverlap` in `uplink/twins.go` takes any word that is over `slop` later than the last as proof that the twin lives now, however old that word is.
Here the words came about 50 s old, and 3 to 16 s apart. Then, after 91 s of none, came one that was 135 s old and just over 4 s later than the last.
We did not trace where that word had waited, or whether its time had only drifted on the way round.

**Not tried.** A word could count as fresh only while its age is near that of the words before it. It must still count when a live twin's path grows longer.
Letting each word add only the time by which it is later fails that: a live twin would go unreported for longer, which is worse than a needless refusal.

**Test.** The story has no mark, since it passed at the release. Later changes have redrawn it, and seeds 1 to 18 pass.
