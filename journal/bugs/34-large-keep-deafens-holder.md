# 34. A large keep makes a holder ignore its neighbours' reads

**Found** by a model in an earlier check, with no fault.

**Showed** as `channel-busy` 10 m from two holders on an idle channel, while they lacked over 6,000 kept items.

**Cause.** The device's own wants filled the table, and then those of its neighbours were dropped.

**Fix.** Its own no longer count against the limit. A read that waits, and a want of an item that is held here, always find room.
e7c6241 had fixed the other half, in which nothing was fetched at 140,000 items.

**Cost.** None known.

**Test.** `TestAHugeKeepThatWaitsDeafensNoHolder` in the stories, which failed before.
