# 803. A twin's earlier write ends on top, with no conflict flagged

**Open. Found** by `cairn lab search` at 4799939e, on seed 80815152: 1 of 20,000 new seeds.

**Showed.** Two running devices had one identity. One queued a deletion at 14 s. The other queued one at 19 s, restarted with its clock five hours back, and saved it.
The first got that version, and at 39 s saved its own over it. Readers were told of no conflict. Both were deletions, so this seed lost no bytes.

**Likely cause,** from reading `order.place`; it was not traced. A tip whose age is a guess is taken to be from before this run, and so earlier than any new write. Only a twin makes that false.

**Not fixed.** Calling such a tip unproven would flag a conflict whenever an owner on a new disk writes over a version with a guessed age. A narrower rule would do so only in a run that has heard a twin.

**Test.** `TestATwinsEarlierWriteIsFlagged`, marked. A change to the node may redraw its seed.
