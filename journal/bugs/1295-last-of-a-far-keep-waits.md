# 1295. The last item of a far `keep` waited for minutes on idle air

**Fixed in part.** **Found** when one more byte in an offer drew `TestAKeepTakesWhatIsNextDoorBeforeWhatIsFarAway` anew. Fourteen of 15 maps came over five hops in 30 s, and the last had not after 160 s. It lay three hops away.

**Cause.** Its want was lost on one hop, and then on another. The keeper and each relay doubled their own pauses, so a relay could also sit out the keeper's next try.

**Fix.** On spare air the pause stays at 8 s for a relay whose want has been renewed, and for a minute after another long pursuit has succeeded (`exchange/list.go` `idlePause`).

| 300 seeds of that story | Took a minute or more |
| --- | --- |
| Before | 61 s, 98 s, and over 120 s |
| After | 61 s and 84 s |

So few cases prove little, and a run of lost frames can still make a want wait.

**Cost.** A few more wants on spare air. Busy air is unchanged.

**Test.** That story, which failed on its first seed.
