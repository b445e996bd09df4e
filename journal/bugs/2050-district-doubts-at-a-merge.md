# 2050. A whole district doubts for some seconds when its divisions merge

**Open, and traced in part.** No answer was wrong. **Found** as the [fall of `refreshed`](../camp-and-sites-price.md) from 99.3 to 89.9, in `cairn lab sim harbor --seed 28012` at cf5511f4.

**What happens.** From 1,131 s, 402 devices withhold their copies for about 4 s. From 1,522 s all 640 do, for up to 15 s. Both are moments at which a rally's divisions come together, and the doubt begins at the seam.
`catching-up` comes to 0.45% of the run's reads. That is more than the 0.29 points by which this seed missed more than under 8756eff2.

**Why `refreshed` falls.** A copy that is withheld in doubt is reported as dropped, and later as held again. The report counts an outdated copy as refreshed only if it is held without a break.
Of the 19,281 copies that it failed, 17,750 had ended as dropped, and 15,540 had met their newer version in the seconds 1,130, 1,131 and 1,528. Most of those that we sampled were current within 15 s.
So the refreshing is not what has got worse. Without the dropped copies the figure would be 99.1.

**The cause is not known.** A smaller case in the same run, at 316 s, began in the same two crews as that at 1,131 s, and put about 60 devices in doubt.
There the claims were on a subject that hears calls. They dated from 275.6 s, and `pressGaps` ripened them with the subject present. So that case was not [bug 1980](1980-two-brief-meetings-cast-doubt.md). Why its gap stayed open for 40 s was not traced.
Before 1,131 s the two divisions had last been in full contact about 40 s earlier, as they drove in.

**Whether it is still there.** 541e8380 does not show the case at 316 s, but its history differs, and it was played only to 340 s. 99b6b307 has a `refreshed` of 97.4 on seed 30101, which may be the same.

**To see it,** count the rows of `holdings.csv.gz` with the state `dropped` by second. The case at 316 s takes about 15 minutes of one core.
