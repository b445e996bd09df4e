# 1943. A disk that was lost at another site went unnoticed after a change of shift

**Fixed for versions with two holders.** **Found** by `lab search --wide --sites --shift`, as `late-repair` on 3 of 143 seeds: 19420046, 19420079 and 19420134. They were 7 to 20 s late.

**Cause.** In all three the survivor had no word of its partner in its whole run. Word of a far device goes on by radio only if it is word of a loss, and only a device that knew the old disk can tell one. Where those have all restarted, nobody does.
So no repair ever began. What ended the wait was the top-up of a version whose only other holder has been unheard for two minutes.

**Fix.** At a linked site that top-up no longer waits, if the run has had no word of the other holder at all.

| Option | Why not |
| --- | --- |
| The same wherever the partner is unheard | A restart beside a dead owner then takes air at once. Without a link, any word of the partner reaches the survivor |
| A device calls its own new disk a loss | Every device of a new fleet would, and an old image would not |
| Vans air all first word of far devices | Beacons have two places for it, and a region has thousands of devices |
| The survivor floods a question for its partner | It is exact, but a new flood for each holder that is only off. Not built |

**Left.** A top-up has no deadline. If a version has more holders, and all but one lose their disks in this way, the last gives them up only after 30 minutes.

**Tests.** `TestADiskThatIsLostAtAnotherSiteWhileAllAreOffIsRepaired` failed on six seeds of six. The first two seeds are in `TestSeedsThatOnceFailed`.
