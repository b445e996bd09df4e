# 3251. `restore --owner` within an incident put each victim on the board twice

**Fixed on the board.** **Found** by a model testing the operator's tools from outside, on real processes.

**Cause.** The record that was taken over got the original's follow-ups, but the original kept its row.

**Fix** (`api/board_taken_over.go`). The board leaves out a record if another of its rows was restored from that very version, can be read, and has all its follow-ups. An original that is edited later, or has a displaced version, keeps its row.

**Rejected.** Refusing records that can still be read would leave nobody able to correct those of a lost device, and one that cannot be read has a row too.

**Left.** Two devices that take over the same record each get a row.

**Test.** `restore_origin.txtar`.
