# 304. After a restart, a handover counts a crew-mate on a break

**Found** by a model reading the code.

**Showed** in a test: "Safe", with the only other holder in the crew that leaves.

**Cause.** Who had been of the group was only in memory.

**Fix.** It is in the notes.

**Cost.** A note a minute for each member, and a mate may count up to a minute later.

**Test.** `TestARestartDoesNotTurnAMateIntoADeviceThatStays` in `internal/custody`. It failed before the fix.
