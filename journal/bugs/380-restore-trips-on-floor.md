# 380. `restore` takes its user's floor for damage, and buries a later correction

**Found** by a model testing the operator's tools on real processes.

**Showed** when the operator had read a correction that was now out of reach, and ran `restore` twice on a spare. The second run signed unchanged items again, and those ended above the correction when its holder returned.

**Cause.** `restore` reads a held version to see that its bytes are sound, and took any refusal for damage. A floor above that version is refused too, and so is a read in doubt.

**Fix.** After a refused read it asks the catalog whether the version is still held, and signs it again only if it is out of reach.

**Cost.** One more request for each refused read.

**Test.** `restore_floor.txtar` in `cmd/cairn`, which failed before.
