# A catalog whose cost is flat

**The cost is not flat.** Every device still has every name. What was built takes the catalog out of a new device's way, and lowers its cost for each item and edit.
[large-catalogs.md](large-catalogs.md) has the work before. Real processes ran on UDP at 2 Mbit/s, on a shared machine with a load of 13 to 50 on 32 cores. *Before* is 4799939.

## The problem

The target is 200,000 items at five sites of 640 devices, with 30 writes a second for two weeks. A new device refused reads for 29 s, a handheld peaked at 83 MB where 64 are allowed, and deleted names counted towards a stop at 500,000.

## The ways

**Two tiers.** Every device has a key and a version of every item, and descriptions only up to a bound. **Scopes.** A device has whole entries, but only of the owners that it follows.
Neither was built: their columns are arithmetic.

| At 200,000 items, of which a site has 40,000 | Before | Two tiers | Scopes by site | Scopes by owner | Lookups (built) |
| --- | --- | --- | --- | --- | --- |
| Until the first read without a floor | 29 s | 14 s | 5.4 s | 5.4 s | 2.3 s |
| Live heap | 35 MB | 11 MB | 7 MB a site | 7 MB and up | 26 MB |
| Writes that a site must flood, a second, if each device holds 1; 10; 100 items of other sites | 30 | 30 | 30; 30; 30 | 11; 28; 30 | 30 |
| Converged across a relay | holds | holds | only if it follows that scope | the same | holds |
| A search by name finds | all | what is described nearby | its scopes | its scopes | all |

A copy may be served only while its scope's news crosses every relay, so an island carries the union of what its devices follow. That soon is everything, and news of four other sites takes only about 1.5 points of a site's air.
Scopes would also need a second notion of doubt, for just the relays of bugs [409](bugs/409-empty-relay.md) and [530](bugs/530-long-lossy-rows.md).
Two tiers miss the 10 s by themselves, change about 35 loops in seven packages, and make a search ask a base. They remain the way to a catalog several times as large.

## Lookups

A device that is not level gets level in each item that is read (`news/lookup.go`). It waits for the same neighbours, and for as long, as the whole levelling would. One of them must be level and free of doubt about that owner.
Any other neighbour with a higher version tells it unasked. That is as sound for an old disk as for an empty one, so it serves both. An empty one does not wait 10 s for mates that are catching up too.

In the simulator, one device joins four, with 200,440 items and a write a second. It reads an item a second, one in eleven of 25 KB and the rest of 3 KB.

| Each row adds to the one above; one run each | Reads answered while it joined |
| --- | --- |
| Lookups | 10 of 40 |
| A starting device's backlog ranks below waiting reads, after its first 2 s | 19 of 44 |
| A holder answers the lookup too | 43 of 43, the first after 2.0 s |
| The same, with eight that join at once | 453 of 504 in 70 s, when not all were level yet |

On real processes, with items of 5 KB and one neighbour, the first read took 2.2 to 2.4 s and all were answered. The median was 1.17 s, and 0.41 s once the neighbour left half of its radio to pieces that wait. That lengthened the join from 31.5 to 33.7 s.

**Wrong guess.** We took the levelling for the only obstacle. But each frame of a backlog set the price of the air to the top, for the neighbours' reads too. And inventories can be read only with an equal catalog, so the joiner knew of no holder.

**Joins of over 40 s** put the joiner in doubt of everything, and its reads stopped again. Now a neighbour that has been in its island for as long can confirm an item for 2 s, which is about an alarm's time over a hop.
That neighbour is under the same promise, and hears of news beyond the joiner by its quotes. An answer carries the time of its question, so a late or recorded one confirms nothing.

An item also waits for its follow-ups, which are sent with it, and for word of a displaced version, which is not. A name that nobody has waits for the whole catalog, since another spelling may be meant.

**Joining** an idle neighbour takes 30 to 32 s, or 1.1 to 1.2 times its 27 s of air. That is still 2.5 times the 12.3 s which xz needs for the rows without hallmarks and with places to the metre.
A hallmark, a version's random bits and an exact place alone are about 10 of a notice's 29 bytes. Flags for repeated fields come to 23 on paper, and were not built. Writes wait for the whole catalog.

## Memory

| Peak resident MB, of which 21 to 25 are the program's file | A start, listings and searches | Joining |
| --- | --- | --- |
| Before | 78 to 81 | 83 |
| The log is read and rewritten in parts; the order takes 6 bytes an item, not 26 | 74 | 77 |
| Demand keeps nothing for items that the device never meets | 64 | 71 |
| The heap grows by 3 MB or a tenth between collections, not by 30% | 60 to 61 | 61 to 66 |

A device that also held 8,800 copies of 5 KB, and corrected every age, peaked at 65 to 70. So **64 MB is met only narrowly, and not with a full budget of small copies.** Entries take 14.6 MB, names 3.6 and their table 2. The runtime adds about 12.

Simulated devices share a template's entries until they change one. Whole pages of entries could not be shared, since edits fall on all of them within minutes.
With and without sharing, `harbor --crews 3 --seconds 200 --faults-every 4s --write-rate 6 --packs 3 --seed 5` gave the same records, byte for byte.

## Control air and listings

In `harbor` with 4 crews and 6 writes a second, seed 901, we filled the catalog up with items of a far site. From second 60 to 200, all but data took 23.6 s of air at 20,000 items and 24.1 s at 200,000. Beacons grew by 9%.

A listing no longer asks the core for each item's follow-ups, which took the device's CPU for `ls` from 0.8 to 0.6 s. Fewer collections took the command's from 1.7 to 1.3 s.
In alternate runs, `ls` took 1.33 and 0.93 s against 1.18 and 1.18, and the worst read beside searches 10 and 16 ms against 8 and 12. At a load of 13, the earlier build gave 0.93 s and 5.5 ms.
So the machine's load hides the change, and **neither 1 s nor 5 ms is shown.**

## Two weeks

`BenchmarkTwoWeeks` in `internal/store` gives one store 200,000 items and 30 changes a second, with a restart every 12 hours. One change in a hundred deletes an item and adds another, which makes nearly three times the target's names.

| After | Deleted names | The store's heap, MB | Log, MB | Written, MB | A start, s |
| --- | --- | --- | --- | --- | --- |
| 0 days | 2 | 22 | 18 | 18 | 0.2 |
| 1 | 26,235 | 29 | 38 | 223 | 0.5 |
| 7 | 181,478 | 72 | 127 | 1,418 | 2.2 |
| 13.5, the worst seen | 349,924 | 122 | 253 | 2,643 | 4.6 |
| 14 | 362,975 | 125 | 152 | 2,841 | 2.6 |

Edits leave nothing behind but up to as much log again, and one now takes a quarter of the bytes there. Its record has a check of the item's type and place, so that it counts for nothing if damage took a change of those.

**Each deleted name still costs 280 bytes of memory, and slows a start.** Its commit is kept without its owner, name, digest, key and certificate, which on paper halves that part.

| Other option | Verdict |
| --- | --- |
| Signatures in a file of their own | about 115 bytes a name, so still not flat. A bad sector would leave a deletion that cannot be passed on. Not built |
| Only holders keep the signature | anybody could then make an item read as deleted |
| Old deletions wholly on the card, as sums in the digest | flat, but filters, sketches, inventories and links all walk the entries. Not built; it is the next step |

`BenchmarkTwoWeeksOfShifts` in `internal/lab/stories` plays three whole devices. They run for some minutes of each of 28 shifts, and their wall clocks skip the rest. One makes 22,400 writes, of which 1,120 delete.
Its card never had over 6.5 MB, nor the others' over 2.4. Their three starts together rose from 12 to 179 ms. A new device was then level in 2.8 s, and knew every deletion.
