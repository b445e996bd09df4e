# 279. `Cairn-After` fails on a disk that has no receipt of the write that it names

**Found** by a model reading the code.

**Showed** in a test: after a wipe the write got 412, though the write that it named was on top.

**Cause.** Only the disk's receipt led from a key to a version. A lost disk has none, and a second signing changes the number.

**Fix.** The owner also works out whether the version on top was made with that key, from its signed mark and its body.

**Cost.** One read of the body, where the receipt does not match.

**Test.** `TestAWriteGoesOverTheOneThatItNamesThoughTheDiskHasNoReceipt` in `internal/custody` failed before the fix.
