# 2400. A start forgot that an age had been moved, and its correction then bent everybody's

**Fixed.** **Found** by `lab search --wide`, as `wrong-age` on seed 44396 at 2714f863.

**Showed** as ages 4.6 s too long on six devices, for good.

**Cause.** A start took 4.6 s off six lower bounds, since the clock was [on its way back](../lower-bounds.md). The next start read that back for only four.
An item whose body is held is logged as a whole entry, and replay took the time from such a record only for a higher version. A second record with the age made up for that,
but is left out where the guess counts every start of the folder. That is so for ages from a template or an early format, and for one taken from a neighbour whose guess equals that sum.
The six still had one guess, so a sample of one of the four moved the two by 4.6 s too much. It also gave them the lowest guess in the district, and the others took their ages.

**Fix** (`store/records.go`). The log's latest record of a version gives its age, whatever its kind. Nothing else is written, so folders that exist are read rightly too.

**Rejected**, on paper. Always writing the second record would have added bytes to the log, and mended no folder that exists.

**Test.** `TestAMovedAgeOutlastsAStartWhateverItsGuess` failed before.
