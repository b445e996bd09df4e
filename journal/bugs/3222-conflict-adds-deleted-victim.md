# 3222. A record in conflict got a second row, which said that its owner had deleted it

**Fixed.** **Found** by a model testing the board from outside. A second user corrects a record without reading it.

**Cause.** A displaced version may be another victim, so its statuses do not count for the record that stands. The board took it for a deleted predecessor.

**Fix.** Its status is now a dispute on the one row, which already stays open until the displaced version is discarded. It has a row of its own only if it is open and somewhere else, so that its marker stays. That row claims no deletion, though its `problem` still has the reason `deleted`, by which clients lead to its follow-ups.

**Cost.** None.

**Test.** `TestARecordThatIsWrittenOverUnseenIsOneRowThatNobodyHasDeleted` in `client`.
