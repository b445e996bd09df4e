# 1462. A neighbour's note was refused beside a repair that had time to spare

**Fixed in part.** This is R3.5. **Found** by a model reading the limits.

**Showed** in a story. While 3 MB were repaired, which takes a quarter of the minute, the first read of a 4 KB note one hop away was refused on 30 seeds of 30.

**Cause.** Copies had one period in 64 beside any repair, and a note claimed it only when it was read again.

**Fix.** While the repairs nearby need under 20 s of air and have over 30 s left, copies get one period in 8, and a note claims it at its first read.

**Cost.** Such a repair can lose an eighth of the air, which a later loss may turn out to need. Ten of the black box's plans in the simulator show no harm: the mean of their slowest repairs went from 61.7 to 59.7 s, on one draw each, which is within the noise. Their miss did not change either.

**Still open.** Beside a longer repair most reads still miss, and beside any endangered one most writes of over 20 KB are refused. That air would come from repairs that are [already late](160-black-box-plans-fail.md), so we did not try it.

**Tests.** `TestAShortRepairLetsANeighboursNoteBeRead` failed before. `TestALongRepairLetsANeighboursNoteBeRead` and `TestALongRepairLetsPhotosBeSaved` are marked.
