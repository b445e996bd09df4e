# A catalog whose cost is flat

**Neither way is built.** This prices both by a model, from [today's measured costs](large-catalogs.md), and chooses. Rows marked * are arithmetic.

## The problem

The target is 200,000 items at five sites of 640 devices, with 30 writes a second. A new device should answer its own site's reads within 10 s, a handheld stay under 64 MB, and control air not grow with the items.

| Today, for each item | Bytes | At 200,000 |
| --- | --- | --- |
| On the air, to join | 29 | 27 s, in which no read without a floor is answered |
| In memory: the entry with its name and table; demand; the order; the index and others | 105; 35; 26; 10 | 35 MB live, and 79 resident |
| In the log, which is read and rewritten whole | 110 | 22 MB |

Steady news follows the writes, and not the items. On 96 devices it took 1.4% of the air's time at 6 writes a second, and 3.0% at 30 (`harbor --crews 6 --seconds 150 --measure-from 50 --seed 821 --write-rate N`).
Custody took 6.8 and 13.7% in those runs, though there the writes were all made on the spot. So news of four other sites would cost a site **about 1.5 points of its air**.

200,000 items in two weeks are 0.17 new ones a second. So over 99% of the writes are edits, and to spare new items a deadline saves next to nothing.

## The two ways

**Two tiers.** Every device has a key and a version of every item. It has descriptions only up to a bound: its own, held and kept items, then the nearest.
Sorted by key, the gaps between 64-bit keys take 6 bytes. A version takes 5: a second in two weeks, and its 20 random bits. Its hallmark matters only to its owner, which asks for its own descriptions.

**Scopes.** A device has whole entries, but only of the owners that it follows. Digests, gaps and doubt go by scope.

| At 200,000 items, of which a site has 40,000 | Today | Two tiers* | Scopes by site* | Scopes by owner* |
| --- | --- | --- | --- | --- |
| Air before the site's first read without a floor | 27 s | 10.1 s for all keys; the site's names take 3.9 more | 5.4 s | 5.4 s |
| The same at 500,000 | 67 s | 25 s | 13 s | 13 s |
| Live heap | 35 MB | 11 MB, at 25 bytes a key | 7 MB, and as much for each further site | 7 MB and up |
| Log | 22 MB | 7 MB | 4.4 MB | 4.4 MB |
| Writes that a site must flood, a second, if each device holds 1; 10; 100 items of other sites | 30 | 30 | 30; 30; 30 | 11; 28; 30 |
| A state in a beacon | one digest | one digest | one for each site | a tree over 3,200 owners |
| Converged across a relay | as today | as today | only if it follows that scope | the same |

The row of writes decides. A copy may be served only while its scope's news flows, and that must cross every relay in the island. So an island has to carry the union of what its devices follow.
With one foreign item on each of 640 devices, that is every site, or 22% of the foreign owners. With ten it is 92% of them. The model draws those items evenly, and shared interests would lower that.
But caches hold hundreds of items, idle air fills them with anything, and a courier brings a whole site's.

So scopes save air only where sites share nearly nothing, and then at most those 1.5 points. Their price is a second notion of doubt, for relays that follow neither end.
[Bugs 409](bugs/409-empty-relay.md) and [530](bugs/530-long-lossy-rows.md) were of just such relays, and each broke Converged.

## The choice: two tiers

It leaves the digest, the gaps and doubt as they are, since they use only keys, versions and owners' lots. It meets the bound on memory with room to spare.
It does not quite meet the 10 s by itself, and its cost is not flat: 11 bytes of air and 25 of memory for each item, deleted ones included.

The 10 s need one more step, which is safe with either way. An empty disk holds no copy that could be outdated. So it needs no whole catalog to answer a read: a neighbour that is level can vouch for that one key.

## Steps

Each can land alone.

1. **Read and rewrite the log by parts.** That takes 22 MB off both peaks, whatever else is done.
2. **Let an empty disk read through a level neighbour.** It asks for the key's notice, which says that its sender is level and does not doubt that owner. It still writes nothing until it is level. First reads then take a round trip.
3. **Split the entry.** Key, version and owner's number go in a dense table, by which the order needs no versions of its own. The rest goes in a second, by the same `Index`. Everything is still described, so nothing changes on the air.
   Demand, the cache's and the exchange's tables, and inventories move to the second table's numbers. This is the largest step: about 35 loops over the catalog, in seven packages.
4. **A notice with only key, owner and version**, sent in the order of keys when a catalog is copied. A device is level once it has those. `canList` accepts it, and a read or a want asks for the description by key, as `askForNames` does now.
   A deletion keeps its signature only where a body or a backup is held: elsewhere it is a version with no description.
5. **Descriptions follow at leisure**, nearest first, as copies do. A listing says how many keys it has no names for, and a base keeps all.
6. **Bound them.** Drop the description of the farthest item that is not held, kept or own. An owner needs its own tombstones, but nobody else does, so `MaxItems` can then count described items only.

**Open questions.** A search by name finds only what is described nearby, so it must be able to ask a base. Revocation flags and follow-ups go by names too.
The simulator could share the second table among its devices, but not the first: 3,200 devices would need 16 GB for it.
