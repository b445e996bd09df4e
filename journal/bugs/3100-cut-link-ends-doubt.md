# 3100. Cutting a link that was behind ended its doubt

**Fixed.** **Found** by a model testing a base under load, on real processes.

**Showed.** A van's link was 85 s behind. A second van, whose link was level, parked five slow hops away, and the first link was cut. The van offered its old copies again, though it had never left the island.

**Cause.** A parted link counted for 15 s, and its clock stood still. The way through the radio causes doubt only 40 to 60 s after it has opened.

**Fix.** If a link was over 20 s behind and its device has a neighbour or another link, the clock runs on for a minute. It stops 35 s after the link's end, if by then there is neither word of another link at the site nor a claim on another way.

**A first attempt** always ran on for 60 s. That broke `TestDoubtEndsWhenALinkThatIsBehindStaysDown`, which bounds this cost at 45 s.
**A second** went on past 35 s only for a claim. On one seed in 16 the second van's radio link counted so late that its claim came after 46 s. Word of its link does not wait for that.

**Cost.** After such a cut, the owners that it was about are doubted for 35 to 60 s in place of 15. A link that was 20 to 40 s behind now causes doubt where it caused none.

Word of a link crosses about ten hops in that time. Beyond those, only the claim can keep the clock running.

**Test.** `TestALinkThatIsCutWhileBehindLeavesNoOldCopyOnOffer`, which also found [bug 3380](3380-follower-ends-a-claim.md).
