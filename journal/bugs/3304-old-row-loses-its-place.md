# 3304. A deleted victim's row lost its corrected place once a new record took its ID

**Fixed, for the last two records of an ID.** **Found** by the model that fixed [3062](3062-deleted-record-jumps-back.md), as what that leaves.

**Showed** when a record was marked by another device, moved, deleted, and its ID was used again. The old row was then where the record had been when it was marked. So it was while the new record waited in the outbox.

**Cause.** The last place is kept by the deletion, and the new record replaces that.

**Fix.** The owner copies that place into the type of the new record as it signs, beside its bounds, and from there into each edit and deletion (`writing/remark.go`). While the new record waits, the board looks at the deletion ahead of it.

Having the owner write a follow-up with that place was rejected on paper. It would have to know of the status, and it is a second write that can fail by itself.

**Cost.** About 18 bytes for the first earlier record of an ID, and 27 for each further one. The place of a deleted record now stays in the catalog after its ID is taken, too.

**Left.** A type of `application/json` has room for the last two or three, and a restore carries none. Older rows have their follow-up's place.

**Tests.** `TestADeletedRecordKeepsItsLastPlaceOnceItsIDIsTaken` in `client` failed at each of its first four steps. Its fifth, with a seventh record, is marked. `TestADeletedRecordKeepsItsLastPlaceWhileTheNextWaits` has the outbox.
