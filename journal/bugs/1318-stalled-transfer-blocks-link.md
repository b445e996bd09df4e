# 1318. A stalled radio transfer kept a body from crossing a link

**Fixed.** **Found** by `lab search --chain`, on 2 of its first 3,000 seeds. A link's end on a small budget asked for one body again and again, and its site was told `no-holder`.

**Cause.** Unfinished transfers by radio kept their room while that was within their share, which took no account of links. The body that was really arriving was given up each time.

**Fix.** Stalled transfers and deltas give way to it (`transfer/partials.go` `Shed`).

**Cost.** None while the budget has room.

**Test.** `TestAStalledTransferGivesWayToABodyThatComesByLink` fails without the fix.
