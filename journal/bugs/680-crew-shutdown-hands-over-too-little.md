# 680. A crew that was switched off handed over only some of its items

**Found** by a model, on real processes: three devices with each item on all three were stopped beside three that stayed.

**Showed.** 9 of 25 items had no holder among those who stayed.

**Cause.** The first device saw two holders that would stay, and ended at once. The others still took it for a neighbour, and left its items to it as their owner.

**Fix.** A device in its last minute waits for no holder that is low. Two may then place the same version, which costs little, since they choose the same peer.
The story for this showed three more ways to fail. The one beacon that told of a shutdown could be lost, so there are now four. A lost piece was made good only after 4 s. And a version at risk took no link that was merely usable.

**Test.** `TestACrewThatIsSwitchedOffLeavesItsItemsWithThoseWhoStay`.
