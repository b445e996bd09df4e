# 1396. A read that could not fit a full card evicted all its copies

**Found** by a model testing the fixes of bugs 1369 and 1374 from outside. The first had caused it.

**Showed** with 1.8 MB of maps and a photo of 3 MB. The read hung for 65 s, and the maps were gone.

**Cause.** Copies gave way without asking whether that could be enough. And a read ended early only if no byte at all was free.

**Fix.** They give way only if the body then fits. One test of "too full" now ends the read and gives its reason.

**Its first form** counted a spare chunk as needed, and so refused a photo that fitted. Another tester found that; `TestCopiesGiveWayToAReadThatOnlyJustFits` shows it.

**Cost.** A body is reckoned unpacked, so one that would have fitted packed can be refused on such a card.

**Test.** `TestNoCopyGivesWayToAReadThatCannotFit`.
