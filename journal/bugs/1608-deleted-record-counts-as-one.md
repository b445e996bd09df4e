# 1608. A deleted record of six people counted as one

**Showed.** It stayed on the board for a crewmate's mark, and the total showed no doubt.

**Fix.** A count says how many of its records do not tell their people, and is shown as a lower bound. [The entry](../board-named-status.md) has the options and the cost.

**Test.** `TestTheBoardDoesNotCountADeletedRecordAsOnePerson` in `page`, and `board.txtar` in `cmd/cairn`.
