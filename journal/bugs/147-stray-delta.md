# 147. Half an overheard delta makes a one-hop read miss

**Found** by a model testing real processes from outside.

**Showed** as `channel-busy` on an idle channel, 10 m from both holders.

**Cause.** The reader asked for the whole version, but said that it lacked only as many pieces as the delta did. It got that many at a time.

**Fix.** A want of the whole version counts only that version's own pieces.

**Cost.** None known.

**Test.** `TestHalfADeltaDoesNotSlowTheReadOfTheWhole` in the stories, which failed before.
