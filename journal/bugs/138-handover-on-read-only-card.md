# 138. `handover` from a read-only card never ends

**Found.** A model testing the operator's tools from outside, on real processes.

**Showed.** It placed the same notes again and again.

**Cause.** Progress was the recorded partner of each body, and the card undid each record.

**Fix.** Progress is what the devices that stay have shown, and is kept in memory.

**Test.** `TestAHandoverEndsOnACardThatTakesNothing` in `internal/custody`. It failed before the fix, and the script that first showed the bug now holds.
