# 288. A signed photo that no neighbour has room for holds up the whole outbox

**Found** by a model testing the outbox from outside.

**Showed** after the first neighbour walked off during the transfer. A later note was not tried for 100 s, beside a neighbour with room for it.

**Cause.** A signed write was always said to be in progress, before its neighbours' refusals were looked at. Only a write that lacks room lets others pass.

**Fix.** The refusals are looked at first.

**Cost.** None known.

**Test.** `TestASignedWriteThatNoNeighbourHasRoomForHoldsUpNoOther` in `internal/custody`.
