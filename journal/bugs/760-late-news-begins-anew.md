# 760. Late news began a new minute behind a good link

**Seen** in `TestDoubtCountsFromWhenNewsEnteredTheIsland`, when a fix of [530](530-long-lossy-rows.md) changed its random draws. News crawled along 15 devices at 6 s a hop, with 5% loss. In 5 of 2,000 seeds, a device that lacked it after the minute was not in doubt.

**Cause.** After one lost beacon, a neighbour says that it hears poorly. A gap that opened while that word stood was excused up to 8 s before, as if its link had only just begun to work. So news that had been on its way for 38 s went on as 15 s old.

**Fix.** Such a word excuses nothing if it is from before the gap, and this device finds the link good. None of the 2,000 seeds fails.

**Wrong guess.** We first blamed a link's timeout, and let a lifeline begin with its link. The same five seeds failed.

**Test.** `TestLateNewsStaysLateAcrossAGoodLinkThatWasOnceCalledPoor` fails without the fix.
