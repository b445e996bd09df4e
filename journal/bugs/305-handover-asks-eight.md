# 305. A handover asks only its eight best links

**Found** by a model reading the code.

**Showed** in a test: it never ended, though the ninth device had room.

**Cause.** Those that had answered counted towards the eight that are asked.

**Fix.** Each stocktake asks up to eight more, for as long as a body is lacking.

**Cost.** More questions among many devices that have no room.

**Test.** `TestAHandoverFindsTheOneDeviceWithRoomAmongMany` in `internal/custody`. It failed before the fix.
