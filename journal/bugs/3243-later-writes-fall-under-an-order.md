# 3243: what was written before an order arrived was hidden by it

**Fixed. Found** by a model testing bases from outside, with a clock that was two hours fast for one note.

**Showed** as an urgent warning, written after the order in the field, that turned `archived` when a colleague brought the order over.

**Cause.** The limit was that note's number, two hours ahead. An undated write, whose number is low, fell under any limit in the same way.

**Fix.** A limit on a prefix never reaches a number that is yet to be given, and such a version is [retired by its name](3005-order-hides-what-no-base-has.md). And an owner that gets an order takes back its latest writes, one by one, until its items add up to the order's total. The bases then provably have nothing above those, so it recalls them.

At first it took back only each item's last write, so two edits of one item since the draft spoilt the proof. It now goes further back by its receipts.

**Left.** That proof fails if the owner lacks some of its past. A low write of such an owner, or of one that is absent, stays hidden until a base is in reach. Its holders cannot tell it from a version that the bases have outdated and retired, which they must not serve: its number is under the limit, the order lists no names, and no age of a write that may be a repeat is sure.

**Cost.** An owner whose total differs reads up to 1,024 of its commits for each order.

**Test.** `TestWhatIsWrittenBeforeAnOrderArrivesIsNotRetired`, whose case "another is edited twice" failed before that. The case with its owner off is marked.
