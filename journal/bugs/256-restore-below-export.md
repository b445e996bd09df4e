# 256. A spare restores an item below the exported version, and an edit from before the export returns on top

**Found** by a model testing the operator's tools from outside.

**Showed** in 2 runs of 2, when the exported version only repeated an earlier one. Its readers got `only-older`, and an edit that had been taken back came out on top.

**Cause.** `restore` told the device only the first of the equal versions. The device also capped that number by its own clock.

**Fix.** `restore` sends the exported number as `Cairn-Sent-Over`, and the version is placed and numbered just above it, whatever the clock says.

**Cost.** A client that names a very high version uses up an item's numbers as a wrong clock would. Two thousand million stay free.

**Test.** `TestARestoreGoesAboveAllBeforeTheExportWhateverTheClockSays` in `internal/custody` failed before the fix, and the case on real processes holds.
