# 923. A read is told "no holder" beside a lasting holder

**Fixed.** **Found** by the black box on 640 processes at 5cf12010, seed 5301: `hasty-miss` broke once in 1,686,133 cases. The rule counts every answered read with the usual wait, so that is no rate among early refusals.

**The record.** At 506.4 s device 179 read item 9807, a map of 78 KB, and got `no-holder` after 901 ms of its 5 s.

- The owner, 173 of another crew, had held that version since 185 s. It stood 91 m away, had been in range since before 400 s, and within 100 m for a minute. The backup was out of range.
- The reader had no fault, nor had the owner since a pause that ended at 178 s. Both answered the polls around it within 5 ms.
- The reader had 52 devices in range. Of its 51 reads in the 10 s before, 20 got `channel-busy`.
- It had got `channel-busy` for this map at 454, 479 and 492 s.

**Cause, as far as the code tells.** A refusal at 0.9 s with that reason means the outlook `Looking`: the reader knew of no holder on a usable link.
`Outlook` allows for a neighbour whose inventory has not come only on spare air, and `reason` never does. So on busy air "nobody has said" becomes "no holder".

**Why the reader did not know is not traced**, since the record has no frames. The owner's page may have been lost, passed over because the two catalogs differed, or presumed from its group's. Or lost beacons made the link seem unusable.
We first guessed a hidden sender, but every device in the reader's range could sense the owner.

| Stories under load, one seed each but the last two | Early `no-holder` beside a holder of a minute |
| --- | --- |
| Two or three crews meet, 8 to 48 devices, six loads | none |
| One crew beside a lone holder, of which the reader loses one or two beacons, or all since its return | none |
| Two crews of four meet, seeds 1 to 6 | none |
| **The same, and every beacon with an inventory is lost between the crews** | 35 to 50 of 99 reads |

On seed 1 each of those came after 900 ms, and the one device that we asked rated its links to the other crew at 0.8 to 0.9.

**Fix.** On busy air the reason is `channel-busy` while a neighbour on a usable link has not told of the item's page, or is its owner. The second covers the recorded case, whatever became of its page. That mends the reason; the read still misses. Air that is in use counts as busy even while its price dips, which one seed of 24 showed to be needed.

**Test.** `TestAReadOnBusyAirIsNotToldNoHolderBesideOneWhoseInventoryIsLost` is the last row. **It forces the loss, so it shows the symptom, and perhaps not that run's cause.**
No mark covers `hasty-miss` in the black box, so `TestLargePlans/harbor` fails when it shows.
