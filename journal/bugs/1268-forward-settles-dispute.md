# 1268. Forwarding a disputed marker took the other word off the map

**Found** by a model testing the fix of bug 1103 from outside, on real processes.

**Showed** when a phone sent the marker, unchanged, to one contact.

**Cause.** Only a word under the same item's name counted as a repeat.

**Fix.** A repeat is whatever says the same as its writer is shown, to whomever.

**Test.** `TestARepeatOrAForwardSettlesNoDispute` in `internal/tak`.
