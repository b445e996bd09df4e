# 1450. A close neighbour that was hardly heard was given up after 7 calls

**Fixed where devices have positions.** **Found** by a model reading the manual (R2.5), and shown in the news' own tests.

**Showed** with both ends drowned, half of the frames crossing in a hush, and no notice. After a minute the reader would still have served its old copy in 24 meetings of 200.

**Cause.** Only a neighbour that said that it heard this device well got 21 calls, and with both ends drowned neither can say so.

**Fix.** So does one that stood close and was seldom heard. That left 4 of 200. In those no frame with a position had crossed for 30 s, and the unknown position passed for a far one. The last sighting now stands until another, or a beacon without a fix. None of 200 then failed.

**No fix** for the rest. Any number of calls can all be lost, and that is just what a device hears when its neighbour has left. Without positions, a link that is drowned at both ends is also just like a long one, so it keeps its 7 calls.

**Not tried.** The time in every piece. It only brings the first frame sooner, from which the promise counts.

**Cost.** If such a neighbour is switched off with its news untold, doubt can come, and last until 42 s after its last frame. `lab sim edits --crews 12 --seconds 500` refused 0.001% of reads as `catching-up` before and 0.002% after, in one run each.

**Test.** `TestDoubtOutlastsTheLostCallsOfACloseNeighbourThatIsHardlyHeard`.
