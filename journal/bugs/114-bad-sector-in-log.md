# 114. One unreadable sector in `log` or `format` stops the node and `export`

**Found** by a model testing real processes from outside.

**Showed** on a card whose sectors can fail.

**Cause.** A read error of either file ended the start.

**Fix.** It had been fixed before this work on the bugs began: a start takes what it can read (`store/files.go` `salvage`). The script that showed it holds.

**Test.** `TestABadSectorOfTheLogOrFormatCostsNoBody` in `internal/store`, which came with that fix.
