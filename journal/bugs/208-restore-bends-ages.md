# 208. A restore on a device with a slow clock makes a restarted crew's ages too young

**Found.** A model testing the tools' fixes from outside, on real processes.

**Showed.** A reading of 143 s was given as 68 s on all three devices.

**Cause.** The fix for 132 left `restore` with the difference of two clocks as the time in the file.

**Fix.** No such difference is used. A version that is given back keeps the catalog's age, or else its age at the export as a lower bound, as in an import.
For one that is signed again, the time in the file is what an exported version that the device still lists has aged by. If there is none, it gets a lower bound too.

**Tried.** The sum as a lower bound was too high with a fast clock. Marked as a guess, it was still wrong.

**Cost.** With sound clocks too, a device that knows none of the exported versions shows "at least" their ages at the export.

**Test.** `TestARestoreNeverTakesTheDifferenceOfTwoClocksForAge` and `TestARestoredAgeIsRightOrALowerBound`.
