# 1312. A repeat with other labels is told "saved" once its version has been written over

**Found** by a model reading the manual and the journal (R2.19).

**Cause.** The labels were compared with the held version's alone.

**Fix.** A receipt keeps the urgency, the place and a checksum of the type.

**Cost.** 14 to 38 bytes in each signed write's receipt. Those of b5f928ba have no labels, and are answered as before.

**Test.** `TestARepeatIsNotToldThatOtherLabelsAreSaved` in `internal/api`.
