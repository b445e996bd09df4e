# 1107. `cairn rm tak/UID` never reached connected phones

**Found** by a model testing TAK from outside, on real processes.

**Showed** as a route that stayed on a connected phone, while a new one no longer got it.

**Cause.** The picture forgot the item, which was no change for its clients. Another device's older word then stood again.

**Fix.** A removed item leaves a deletion in the picture, as does a queued deletion, and a write that the outbox loses. If the item had replaced another device's word, its owner stores that deletion, since a deleted item has no type to say so. The server now follows the outbox too. It lists deleted items at a start, by the new `deleted=ok`, for a phone that was away.

**Cost.** The server lists the outbox every 2 s. Each client that connects is sent a deletion for each removed item.

Bug 1238 is what is left.

**Test.** `TestARemovedItemLeavesTheClientsAndBringsBackNoOlderWord` and `TestAnEventThatTheOutboxLosesIsTakenBack` in `internal/tak`.
