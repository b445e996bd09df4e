# 3275, 3276. A van took its slow link in place of a neighbour that would do

**3276 is fixed, and 3275 mostly.** **Found** by a model testing the second fix of [bug 1627](1627-lone-van.md) from outside. That fix caused it.

**Showed** on real nodes. Beside a neighbour that lost 55% of frames, repairs crawled over a link of 9,600 bit/s, and a second loss 80 s later took 7 or 8 photos of 8 (3275). Beside a neighbour with a low battery, no write of 100 KB was saved in time (3276).

**Cause.** A far end was taken in place of any low, crowded or poorly heard neighbour, whatever its link's pace. A placement that was there compared it only with other far ends.

**Fix** (`holding/far_ends.go`). A far end is taken once no neighbour is left to ask. A client's write also takes it after two silent neighbours, or in place of a poorly heard one if the link would be done in 2 s.
While a link would take longer than that, or 10 s for a repair, the neighbours get another try every 5 s.

That alone left two or three photos on the van. The far end's request made the neighbour's turn pass for one that only waits for the air, so each lost frame cost 20 s. The two are now told apart.
Two runs of three still failed, since a few lost frames sent a repair back to the link for seconds. A neighbour now gets three times the tries then. At 50% loss, a story then missed the minute on 1 seed of 12, and on 2 with the link down.

**Left.** The tester's script, at 55% loss, held in 5 runs of 8, and in 3 of 3 with the link down. In one run no photo was repaired in 80 s. That was not traced.
The simulator shows the same at that loss with no link, and before any of these fixes. Of 240 photos on 40 seeds, 50 had one holder after a minute with the link up, 60 with it down, and 89 at 6ee898b6. Each had seeds with none repaired. So what is left seems to be the poor neighbour, and not the link.
`TestRepairsBesideASlowLinkAndAVeryLossyNeighbour` is marked.

**Cost.** A version can cross both the link and the air.

**Test.** Both cases of `TestAVanTakesANeighbourThatWillDoOverItsSlowLink` failed before.
