# 1720. A long mesh without positions is slow

**Open.** **Found** on the mesh test bed, with eight crews of six in a row at 20 Mbit/s. No write was lost, and no answer was wrong.

Two of eight crews that were named at once missed a wait of 10 s. Far reads of 200 KB failed, and so did 7% of reads under load, which took all the air.

**Likely causes, not yet shown.** The chooser knows only each device's round trip to itself, so it ties crews on opposite sides of it. Each new pair floods a question for a hardware address.

**Next.** Put each neighbour's measured round trip on the card, and try other pairs for the longest ties. A named crew of over 16 is two cells, whose roll call is untested.
