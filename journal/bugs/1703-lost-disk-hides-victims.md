# 1703. After a lost disk, new records hide the old ones from the board

**Found** by a model in [the outside check of named writes](../outside-check-of-named-writes.md), on real processes.

**Showed** when a device lost its disk and, before the merge, recorded victims 1 and 2 and hazard 1 again. The board then had one evacuated person and a cleared hazard, with exit code 0. Thirteen trapped people and a gas leak were only in displaced versions. Two rows said "in conflict", which a second edit ends. The third record had been deleted, and had no row.

**Fix.** A record with a displaced version is never closed, stays listed if it is deleted, and counts as unread, with a lower bound for its people. That ends when the version is discarded.

A row of its own for the displaced version was not chosen: most devices lack its body, so it could say no more, and a plain conflict would count its victim twice.

**Cost.** The same holds after a conflict between two edits of one record.

**Tests.** `TestARecordThatWasWrittenOverUnseenStaysOnTheBoardUntilItIsDiscarded`, and `TestTheBoardClosesNoRecordThatHasADisplacedVersion` in Chromium.
