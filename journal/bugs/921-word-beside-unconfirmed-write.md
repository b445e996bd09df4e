# 921. An owner vouched for a version that its unconfirmed write had replaced

**Fixed.** **Found** in [the overload plan](42-overload-plan.md) in virtual time. Device 221 saved a deletion at 397 s, and its owner heard of that at 463 s.
From 452 s four neighbours that were in doubt took the old version back on offer, until 460 s.

**Cause.** An owner in doubt stops serving an item 55 s after it has signed a write that a neighbour may have saved. But its word to the others knew nothing of such writes,
and called the old version the latest. That word spares a copy from doubt, so it could be served for as long as the save stayed unheard.

**Fix.** While a write has been unconfirmed for over a second, the owner's beacons carry a sum that no catalog has had. What it vouched for before runs out within the minute.

| Other option, judged on paper | Against |
| --- | --- |
| Name the item in the word | It needs a new frame format, and relayed word would have to carry a list. |
| Vouch only for numbers above that version | It spares younger items, but a check of one item would no longer stand for the owner's others. |
| No second of grace | An owner that is always writing would never vouch. |

**Cost.** Meanwhile `Cairn-Checked-Ms` grows for all of that owner's items, and after 55 s devices in doubt refuse them. No frame changes its size.
`small` with `--seed 46 --seconds 400 --faults-every 10s --write-rate 4` missed 55.17% with and without the fix, but had only one doubt. The overload has not been played since.

**Test.** `TestAnOwnerVouchesForNoVersionThatItsUnconfirmedWriteMayHaveReplaced` needs three devices. Before the fix a reader got the old version after the minute on 4 of 4 seeds, and now on none of 100.
It judges the reads itself. The lab's checker also flags the owner, which refuses every read but lists [what may be a last copy](49-doubt-sends-backup.md) as on offer.
