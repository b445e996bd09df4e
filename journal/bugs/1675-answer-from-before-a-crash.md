# 1675. The search holds a start against news that its neighbour has lost in a crash

**Fixed, in the checker.** **Found** by `lab search --wide` on seed 91001824, as `level-too-soon`. Seed 54809221 of [an earlier search](../search-of-starts.md) was the same.

**Trace.** Device 4 learns of a version at about 101 s, and answers device 5's greeting at 102.98 s. At 103.00 s it loses its power, with that news unsynced. It starts without it, and answers again at 103.54 s.
At 104.38 s device 5 is level with all three devices that have answered, and none of them has the version. It learns of it 1.2 s later. No client's promise is broken.

**Cause.** The rule excuses a version that the answering device has since lost with its disk, but not one that it has lost in a crash.

**Fix** (`search/level_checks.go`). That excuse now covers a crash. It still demands that the device runs again and truly lacks the version. It widens an excuse, so a second model read it first, and accepted it.

**Test.** The seed is in `TestSeedsThatOnceFailed`.
