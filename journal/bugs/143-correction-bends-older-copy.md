# 143. Mending one version's age bends an older copy's

**Found** by a model testing real processes from outside.

**Showed** as an age of 0 for an `older=ok` copy, on a device that had never stopped, after a passer-by's wrong age for the next version was corrected.

**Cause.** A correction moved all of an item's older bodies too.

**Fix.** It moves them only if the error came from this device's own starts, which they have shared. The store notes the guesses of its last 32 runs to tell that.

**Cost.** None known.

**Test.** `TestACorrectionMovesAnOlderBodyOnlyIfThisDevicesClockBentIt` in `internal/store`, which failed before.
