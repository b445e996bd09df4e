# 175. A stopped import or export uses up the sign of a reboot

**Found.** A model testing the upgrade and the operator's tools from outside, on real processes.

**Showed.** On a board without a real-time clock, ages that left out the time switched off were then given as exact.

**Cause.** The tool recorded the new boot, but did not know that the clock stops.

**Fix.** An import records no boot. An export changes nothing, and marks its ages as a start on that machine would.

**Test.** `TestAStoppedToolLeavesTheSignOfAReboot` in `internal/node`. It failed before the fix, and the script that first showed the bug now holds.
