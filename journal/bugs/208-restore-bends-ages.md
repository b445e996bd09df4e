# 208. A restore on a device with a slow clock makes a restarted crew's ages too young

**Found.** A model testing the tools' fixes from outside, on real processes.

**Showed.** A reading of 143 s was given as 68 s on all three devices.

**Cause.** The fix for 132 left `restore` with the difference of two clocks, as an exact age.

**Fix.** A version that is given back keeps that age, or an old item would look new, but as a lower bound, which corrects no exact age. With a fast clock that bound is too high until a neighbour knows better.

**Test.** `TestARestoredAgeCorrectsNoOther` in `internal/archive`. It failed before the fix, and the script now holds.

**Open.** `TestARestoredAgeIsNeverTooHigh` is expected to fail. A fast clock cannot be told from time in the file, and leaving that out makes old items look new.
