# 1943. A disk that was lost at another site went unnoticed after a change of shift

**Fixed.** **Found** by `lab search --wide --sites --shift`, as `late-repair` on 3 of 143 seeds: 19420046, 19420079 and 19420134. They were 7 to 20 s late.

**Cause.** In all three the survivor had no word of its partner in its whole run. Word of a far device goes on by radio only if it is word of a loss, and only a device that knew the old disk can tell one. Where those have all restarted, nobody does.
So no repair ever began. What ended the wait was the top-up of a version whose only other holder has been unheard for two minutes.

**Fix.** At a linked site that top-up no longer waits, if the run has had no word of the other holder at all.

| Option | Why not |
| --- | --- |
| The same wherever the partner is unheard | A restart beside a dead owner then takes air at once. Without a link, any word of the partner reaches the survivor |
| A device calls its own new disk a loss | Every device of a new fleet would, and an old image would not |
| Vans air all first word of far devices | Beacons have two places for it, and a region has thousands of devices |
| The survivor floods a question for its partner | It is exact, but a new flood for each holder that is only off. Not built |

**Later.** If a version had more holders, and all but one lost their disks in this way, the last gave them up only after 30 minutes. Now the end of a link notes each device's disk and count of starts with its last word, and so still tells an empty or old one as a loss after its own restart. Only word from after that restart is held against the note, since older word may be of an earlier run. That takes 10 bytes in a note, which earlier releases ignore. A loss that happened while that device was off is told late, which can cost a needless audit.

**With no notes either.** That needs an end of a link which knew the old disks and still has its own. So a survivor at a linked site now forgets a version's further holders, if 20 s after its start it has had no word of any of them, nor of its partner (`holding/fellows.go`). The top-up above then applies. Leaving them out only when the need is judged was tried first, and failed: the choice of a taker and its admission still counted them.

**Cost.** A device that restarts at a linked site, away from all other holders, tops up its backups. `region --crews 10 --seconds 400 --faults-every 10s --seed 3641` gives the same report with the rule and without, and 150 seeds of `lab search --wide --sites --shift --first 366000` hold.

**Left.** It is a top-up, so on busy air it has no deadline, as in [bug 160](160-black-box-plans-fail.md).

**Tests.** `TestADiskThatIsLostAtAnotherSiteWhileAllAreOffIsRepaired` failed on six seeds of six, and `TestAllButOneHolderLoseTheirDisksAtAnotherSiteWhileAllAreOff` on three of three. Its case with no notes was marked. The first two seeds are in `TestSeedsThatOnceFailed`.
