# 3304. A deleted victim's row loses its corrected place once a new record takes its ID

**Open.** **Found** by the model that fixed [3062](3062-deleted-record-jumps-back.md), as what that leaves.

**Shows** when a record is marked by another device, moved, deleted, and its ID is used again. The old row is then where the record was when it was marked.

**Cause.** The last place is kept by the deletion, and the new record replaces that.

| Option, judged on paper | Against |
| --- | --- |
| Carry the place in the new record's type, beside its bounds | Each reuse needs more room, and every edit would have to keep it |
| Have the owner write a follow-up with that place as the ID is taken | It would work where the owner knows of the status. It is a second write that can fail by itself. There was no time to build it |

**Test.** `TestADeletedRecordKeepsItsLastPlaceOnceItsIDIsTaken` in `client` is marked.
