# 1479. A revocation was imported after the stick that was named with it

**Fixed.** **Found** by a model testing the operator's tools from outside. The second fix of [1442](1442-old-photos-block-import.md) caused it.

**Showed** on real nodes. `cairn import lost.revocation stick` took a finder's deletion and edit from the stick, which erased the saved versions on every holder, and exited 0.

**Cause.** All files were sorted by their time, and a revocation is mostly the newest.

**Fix.** Files that are no exports go first, wherever they are named. A pipe cannot be looked into twice, so pipes follow those, in the order given and ahead of exports in files.

**Cost.** Each file is opened once more.

**Test.** `TestARevocationIsInForceForTheExportsThatAreImportedWithIt` failed before, in both orders. The tester's script holds.
