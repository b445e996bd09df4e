# 1306. A holder that kept the version before could not read a large edit

**Fixed.** **Found** by a model testing the fix of [bug 1243](1243-unconfirmed-edit-erases-saved-version.md) from outside, which had caused it. With the owner off, the read was told `channel-busy` on idle air.

**Cause.** A large successor never took the place of such a pin, even with all its chunks here.

**Fix.** It does once they are. That costs nothing.

**Test.** `TestAHolderThatKeptTheVersionBeforeReadsALargeEditFromMemory` failed before.
