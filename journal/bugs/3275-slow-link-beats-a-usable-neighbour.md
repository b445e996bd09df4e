# 3275, 3276. A van took its slow link in place of a neighbour that would do

**Fixed.** **Found** by a model testing the second fix of [bug 1627](1627-lone-van.md) from outside. That fix caused it.

**Showed** on real nodes. Beside a neighbour that lost 55% of frames, repairs crawled over a link of 9,600 bit/s, and a second loss 80 s later took 7 or 8 photos of 8 (3275). Beside a neighbour with a low battery, no write of 100 KB was saved in time (3276).

**Cause.** A far end was taken in place of any low, crowded or poorly heard neighbour, whatever its link's pace. A placement that was there compared it only with other far ends.

**Fix** (`holding/far_ends.go`). A far end is taken once no neighbour is left to ask. A client's write also takes it after two silent neighbours, or in place of a poorly heard one if the link would be done in 2 s.
While a link would take longer than that, or 10 s for a repair, the neighbours get another try every 5 s.

That alone left two or three photos on the van. The far end's request made the neighbour's turn pass for one that only waits for the air, so each lost frame cost 20 s. The two are now told apart.
Two runs of three still failed, since a few lost frames sent a repair back to the link for seconds. A neighbour now gets three times the tries then. At 50% loss, a story then missed the minute on 1 seed of 12, and on 2 with the link down.

After that the tester's script, at 55% loss, held in 5 runs of 8, and in 3 of 3 with the link down. In one run no photo was repaired in 80 s. That was not traced.
The simulator shows the same at that loss with no link, and before any of these fixes. Of 240 photos on 40 seeds, 50 had one holder after a minute with the link up, 60 with it down, and 89 at 6ee898b6. Each had seeds with none repaired. So what was left was the poor neighbour, and not the link.

**Second cause.** A log of each message showed idle air. A repair repeated itself every 1.4 s whatever the loss, and one round trip in five came through. It needs about ten: for room, for the offer, for each round of pieces, and for the receipt. A reservation lapses after 2 s, so one lost offer often began it anew. And each round sent hardly more pieces than were lacking.

**Second fix** (`scheduleRepeat` in `holding/place.go`, and `exchange/errand.go`). While the air is not busy and few placements are open, each repeat of a repair is split into as many as one answer takes, up to four. Where even the best links lose over 30%, a later round allows for that loss, as a write's does.

| Six photos at 55% loss, 40 seeds | Mean, s | Slowest, s | Over the minute |
| --- | --- | --- | --- |
| Before | 72 | over 150 | 22 |
| Quicker repeats alone | 36 | 79 | 3 |
| Spare pieces alone | 50 | 96 | 13 |
| Both (kept), on 100 seeds | 29 | 54 | 0 |

The tester's script then held in 3 runs of 3. At 65% loss the mean is 44 s, and 14 of 100 seeds still miss the minute. Echoing each message, as a client's write does, was rejected on paper: an echo takes a frame of its own, and thousands of notes share theirs.

**Cost.** A version can cross both the link and the air. On idle air, a repair says up to four times as much to a lossy or vanished neighbour.

**Test.** Both cases of `TestAVanTakesANeighbourThatWillDoOverItsSlowLink` failed before the first fix, and `TestRepairsBesideASlowLinkAndAVeryLossyNeighbour` on 22 seeds of 40 before the second.
