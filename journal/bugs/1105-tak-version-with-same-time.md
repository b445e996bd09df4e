# 1105. An old version was served for good if the new one had no later time

**Found** by a model testing TAK from outside, on real processes.

**Showed** when an operator corrected a marker with `cairn get` and `cairn put`.

**Cause.** The picture compared two versions of one item by their events' times.

**Fix.** An item's versions go by their numbers. A client is sent a change dated above what it has. `cairn put` keeps the type, so a body that differs from its type counts as a word that nobody has seen.

**Test.** `TestAnItemsVersionsGoByTheirNumbers` in `internal/tak`.
