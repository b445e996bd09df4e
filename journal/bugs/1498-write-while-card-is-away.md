# 1498. A write while the card was away left its predecessor as displaced

**Fixed.** **Found** by a model testing disk faults from outside.

**Showed** when an owner's card dropped off its bus for up to 3 s, and came back whole. Writes of that moment were saved with no parent. Readers were told of a displaced version, and a deletion erased nothing.

**Cause.** A body that cannot be read counts as lost, and a write waits 3 s to get it back. That time ran out while the card could neither give the body nor take a fetched one.

**Fix.** While the card fails, the wait for a version that it had does not begin. A write whose client's time ends first gets 507, unless it may have been saved before. The tester's script holds, 2 times in 2.

**Cost.** Such a write waits for as long as its client does.

**Test.** `TestAWriteWaitsForTheVersionOnACardThatIsAway` in `internal/custody`.
