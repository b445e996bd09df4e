# 132. An import on a device with a wrong clock bends ages

**Found.** A model testing the operator's tools from outside, on real processes.

**Showed.** With a clock an hour fast, a note of 4 s got an age of an hour. With an unset one, a restarted crew took the importer's age for the better, and shifted all of its own.

**Cause.** The time in the file was the difference of two wall clocks, and the sum passed for exact. e7c6241 caught only an unset clock or one that is behind, so only the second script held on it.

**Fix.** Unless the two clocks agree within 2 s, an import takes the age at export, as a lower bound. That gives way to any other age, and corrects none. For `restore`, see 208.

**Cost.** With sound clocks too, an imported item shows "at least" its age at export, until a neighbour knows better.

**Test.** `TestAnImportNeverTakesTheDifferenceOfTwoClocksForAge` in `internal/archive`. It failed before the fix, and both scripts now hold. An older test there asserted the sum.
