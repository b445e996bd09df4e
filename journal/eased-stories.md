# What the eased stories hid

Each story was played in its earlier form on a range of seeds, with a log of every want, transfer and eviction. No limit was changed.

## A small cache never came to rest

`NobodyKeepsSendingWhatCannotFit` failed 171 seeds of 300 under the default policy. We guessed that the crowded backup kept asking. It did not:
the bytes went to its neighbours, whose caches held one item each.

| Cause | Change | Seeds failing, changes added in turn |
| --- | --- | --- |
| A cache with an eighth free never ranked its copies again, so any newcomer beat their old ranks. Abandoned partial transfers evicted copies | rank whenever the largest item would not fit; shed those transfers first | 29 of 300 |
| A version that became welcome while still in memory was dropped, and fetched again after 15 s | hand it over again | 6 of 900 |
| Backups that had become copies still counted as in a read's way | count what cannot be evicted | 5 of 1,800 |
| One unread item was fetched to replace another | that needs three times the rank | 2 of 1,800 |
| A moved backup was released after two rests between audits | a crowded device does not rest | 0 of 3,000 |

The second and third rows were measured with wishes cut to what fits together. We dropped that: the story passes without it, and it changes what every small cache fills with.

## Third holders

Only 16 or 17 of 20 items had one, since the member next in line was chosen though its tenth of the budget was full. Beacons now tell that room in one byte of the
inventory's allowance, and nearly every seed has 20. Taking turns by the clock would need no byte, but devices' turns do not agree, and four holders all think themselves spare.

Some repairs still sent what a third holder had. A wiped device's old inventory stood until it had its catalog back, so it passed for a holder. It now goes with the disk.
Failures of the 75%: 2 seeds of 60 before, 3 of 440 with the room, 1 of 420 with both.

## A second group

The deleted story failed 5 seeds of 60, and took over 20 s on 14 more. With exports off it fails 4 of 4.

- The addressee did not know an export for one if it came ahead of its notice, or was completed by the first piece of a second sending. The transfer now remembers who meant it for this device.
- Nobody asks for an export's missing pieces, and the next try came after 20 s and to another member. It now comes after 8 s, to the same one, and then ever more seldom.

It passes 200 seeds of 200. Letting every member that overhears it keep it would be surer, but would put each new version into sixteen caches.

## A wiped owner

Ten maps need 11 s of the channel, and began only when an inventory named a holder, after 2 to 6 s. Asking blindly at once was quicker, but the neighbours passed
the want on, and drew pieces for themselves. For 4 s the owner now takes its backups to be next door. The usual time went from 15 s to 13 or 14.

## Deletions and the checker

The history's columns are fixed, so a write's unused `age_ms` says whether it was dated. The checker allows a body under a deletion only if every write since may have been undated,
for a day, and not as a reader's copy. Three failed seeds of the search were its own:

| Seed | It missed |
| --- | --- |
| 93867 | that a crash takes a repair which a failing disk could not sync, so the loss is the damage's |
| 521315 | that a rollback to before an unconfirmed write loses it; the backup was wiped 34 s later |
| 87459 | that a version was on no disk after two quick losses, since it came back from overheard pieces during a final read |

Each has scripted records that differ in one fact, and are still flagged.
