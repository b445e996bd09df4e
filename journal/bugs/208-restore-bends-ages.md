# 208. A restore on a device with a slow clock makes a restarted crew's ages too young

**Found.** A model testing the tools' fixes from outside, on real processes.

**Showed.** A reading of 143 s was given as 68 s on all three devices.

**Cause.** The fix for 132 left `restore` with the difference of two clocks, as an exact age.

**Fix.** A version that is given back keeps that age, or an old item would look new. It is marked as a guess, as in bug 62, and as the worst of them, so it gives way to any other.
An age that was only a lower bound at the export stays one, and leaves the time in the file out.

**Tried.** Marking the sum as a lower bound. With a fast clock that bound was too high, and a fast clock cannot be told from time in the file.

**Cost.** Devices that know only a lower bound for the same version take the guess.

**Test.** `TestARestoredAgeIsAGuessThatCorrectsNoOther` and `TestARestoredLowerBoundIsNeverTooHigh` in `internal/archive` failed before the fix.
