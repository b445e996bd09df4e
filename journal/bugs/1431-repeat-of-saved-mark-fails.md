# 1431. The repeat of a saved mark exits 1

**Found** by a model testing the commands from outside, 2 times in 2.

**Showed** when a mark took a deleted record off the board, and its answer was lost. The repeat was told of no such record.

**Cause.** `mark` looked for the record before it looked for its first try.

**Fix.** A repeat whose key its user has sent for that record needs no record. The tester's script holds.

**Cost.** None.

**Test.** `repeat_here.txtar` in `cmd/cairn`.
