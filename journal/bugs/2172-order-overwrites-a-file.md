# 2172: `retire --out` overwrote any file

**Found** by an outside check on real processes, whose export became an order of 120 bytes.

**Fix.** An existing file is refused before anything is signed, and the new one is made as an export is. `TestRetire` has it.
