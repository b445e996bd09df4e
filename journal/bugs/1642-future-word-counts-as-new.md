# 1642. A waiting cancellation from before a phone's clock was put back ended its later emergency

**Found** by a model reading the rule of [1298](1298-own-words-by-clock-alone.md), and reproduced.

**Cause.** A word that its phone's clock put in the future counted as made just now, so all its times and its age said that it was the later.

**Fix.** Such a word has no time of making, and follows none of its client's words from other connections.

**Test.** `TestAWordThatItsPhonesClockPutsInTheFutureFollowsNothing`.
