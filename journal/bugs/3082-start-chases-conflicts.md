# 3082. A start served nothing while conflicts went on

**Fixed.** **Found** by a model testing crowds from outside, on real processes.

**Showed** as one restarted device among eight that refused even its own item with `older=ok`, for as long as the others made twelve conflicts a second.

**Cause.** [A start waits for its neighbours' notices of displaced versions](831-start-misses-a-conflict.md), and each new sum of those began that wait anew.

**Fix.** The target moves only for as long as the catalog's does, which is while the start gathers its neighbours. A far end's moves until it says that it is settled, or for 40 s. The first sum after that is the last that is waited for (`news/displaced.go`).
Later notices come as they do to any running device.

**Tried.** Keeping each neighbour's very first sum passed the new stories, but needed a reset after a pause, which `TestAStartThatIsPausedWaitsForTheConflictsOfThePause` shows.
By the code it would also have undone [bug 1449](1449-start-behind-a-start.md)'s fix: a neighbour that is itself starting first tells a sum that is too small.

**Cost.** None on the air.

**Test.** `TestAStartGetsLevelWhileConflictsGoOn`. On real processes the first read now comes 6.5 s after the start.
