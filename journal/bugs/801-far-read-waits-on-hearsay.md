# 801. A far read of a large body fails for minutes beside an idle link

**Found** by `cairn lab search --wide`, on 5 of the first 1,500 seeds.

**Showed.** On seed 352, two devices in turn got `no-holder` after waiting two minutes. Their van lacked one chunk, and never asked its link for it.

**Cause.** The van had said that it held the version, and then found a chunk missing after a power cut. By then the readers' wants said "our group has it".
Each member that hears this believes it and says it again, so the word never lapses while reads wait. The van believed it too.

**Fix.** For a read that waits, a link's end counts only on a neighbour that has itself said that it holds the item. All five seeds pass.
The echo on the radio is [bug 730](730-group-has-it-echo.md).

**Test.** `TestWideSeedsOfFixedBugs` plays seed 352. A change to the node may redraw it, so `TestOnlyAWishWaitsOnHearsayBeforeALinkIsAsked` holds the rule itself.
