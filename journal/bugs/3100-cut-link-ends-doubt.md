# 3100. Cutting a link that was behind ended its doubt

**Fixed.** **Found** by a model testing a base under load, on real processes.

**Showed.** A van's link was 85 s behind. A second van, whose link was level, parked five slow hops away, and the first link was cut. The van offered its old copies again, though it had never left the island.

**Cause.** A parted link counted for 15 s, and its clock stood still. The way through the radio causes doubt only 40 to 60 s after it has opened.

**Fix.** If a link was over 20 s behind and its device has a neighbour or another link, the clock runs on for 35 s. In that time a claim on any other way is made and crosses the site. If there is one, it runs on for the whole minute.

**A first attempt** always ran on for 60 s. That broke `TestDoubtEndsWhenALinkThatIsBehindStaysDown`, which bounds this cost at 45 s.

**Cost.** After such a cut, the owners that it was about are doubted for up to 35 s in place of 15. A link that was 20 to 40 s behind now causes doubt where it caused none.

**Left.** If the other way opens just before the cut, and its claim takes over 15 s to cross, an old copy can be on offer for the seconds between.

**Test.** `TestALinkThatIsCutWhileBehindLeavesNoOldCopyOnOffer`, which also found [bug 3380](3380-follower-ends-a-claim.md).
