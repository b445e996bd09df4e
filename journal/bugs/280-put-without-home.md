# 280. `put` saves nothing where it cannot keep floors

**Found** by a model reading the code.

**Showed** without `HOME`, as in a service. The last release saved the write, and then reported the floor.

**Cause.** A write now reads its item's floor first, as a proof of order, and a follow-up its subject's. An error there ended the command.

**Fix.** Both do without that floor. The error is reported once the write is saved.

**Test.** `TestAWriteIsSavedThoughItsFloorCannotBeKept` in `client` failed before the fix.
