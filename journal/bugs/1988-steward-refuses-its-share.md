# 1988. A steward with a full cache refuses a few items of its own share

**Open, and traced in part.** **Found** by `TestACrewWithFullCachesCompletesItsLibraryAndKeepsIt`. Of 280 items, the crew lacks 2 on seed 4 and 7 on seed 2. Seeds 1, 3, 5 and 6 pass. No write is lost, since the owners have the items.

On seed 4 the crew has all but two after the couriers' second visit, and the third brings neither. On both seeds, for the lacking items that were sampled:

- The group has its four members, and all know that the library lacks the item.
- The steward ranks it as part of its share, at about 6e-6, where the others have 4e-9. It has not evicted it lately.
- Yet `Cache.Welcomes` is false on the steward, so it would not store the item. During a visit nearly every member has it as declined, and then it is worth nothing to fetch.

So the least rank of a share does not always win room, as [the design](../library.md) says that it does. `Cache.outranks` asks for 1.2 times the rank of the best copy that would be evicted. Which copy that is, and why it ranks so high, was not traced.

**Test.** The check that the library is complete is marked for a lack of up to seven items, as on seed 2. The check that the crew keeps all that it had is not marked.
