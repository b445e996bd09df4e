# 800. A low battery does not hand over to a neighbour that was once short of room

**Found** by `cairn lab search --wide`, on seeds 330 and 338 of the first 400.

**Showed.** After 90 s of low battery, versions were on only one device with charge, though a second stood beside them with an empty budget.

**Cause.** That second device had said in an audit that it took no thirds: on one seed its own battery had been low, on the other its disk full for a second. Such word stands for 5 minutes.

**Fix.** It does not hold back a third that is at risk and goes ahead of copies. A neighbour that is still short can refuse the offer.

**Test.** `TestWideSeedsOfFixedBugs` plays both seeds. A change to the node may redraw them.
