# 93. With the clock set back a retry is 20 years old, or superseded

**Found** by a model testing real processes from outside.

**Showed** for a write repeated under the key that the device had made.

**Cause.** The key's date, by the wall clock, became the version's age and its place in the order.

**Fix.** Both come from the stamp of the first try.

**Test.** `TestAGuessedDateProvesNothingAndAStampGivesTheAge` in `internal/custody`, which fails with the fix taken out. The case on real processes failed before the fix, and holds with it.
