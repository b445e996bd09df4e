# 554. Two forks with a restore end with the wrong text on top

**Found** by porting the deleted tests of restores and revoked keys to `order.Resolve`. Neither was released.

**Showed** in those tests. A lost device's edit stayed under its spare's restore, and was called proven earlier, so readers got no conflict. That takes an edit that an earlier release had numbered just above the exported version.
And an old disk put an earlier edit above a restore whose age was a lower bound.

**Cause.** The rule for revoked keys came before the one for such numbers. A lower bound was taken for the sign of a holder's bent clock, but an export can bring one along.

**Fix.** An edit between a version and its restore goes on top whatever its key, and keeps its flag. A restore's lower bound lifts nothing above it.

**Test.** `TestALostDevicesEditsGoAboveARestoredVersionInTurn` and `TestARestoredVersionStandsJustAboveWhatItWasWrittenOver` in `internal/order` failed before.
