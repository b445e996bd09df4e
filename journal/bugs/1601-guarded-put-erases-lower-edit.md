# 1601. A guarded `put` erased a saved edit that had a lower number

**Fixed.** **Found** by a model reading the guard.

**Showed** after a lost disk. A program's repeat, or a write by a slow clock, was saved with a number below the version that the user had seen. `put` then exited 0, and that edit was on no disk.

**Cause.** `seen` took any lower number for seen.

**Fix.** The condition still holds over a lower number, so that an old card can be written. But the write [erases only what it names](../named-bases.md), so that edit is kept as a conflict, and `put` says so.

**Test.** `TestAGuardedWriteErasesNoEditThatOnlyHasALowerNumber` in `custody`. The script's write has no base, but its item is unknown at that moment, so it is saved, and the script holds.
