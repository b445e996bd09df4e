# An outside check of returning devices, home sites and bases

The tester wrote none of these. Each device was a real process of 68afbae6 in a network namespace of its own. Bridges stood for the air, nftables dropped frames, and links ran through relays with a delay and a rate. Scripts recorded what the command line, HTTP, the Go client and TAK clients sent and got.
The cores were shared, so no time here is a measurement. Each scene had four to nine devices, and was played once unless it says otherwise.

No saved version was lost, and no read gave wrong bytes or an outdated version after the minute. It found three wrong answers at sites with home names, [2340](bugs/2340-a-sites-catalog-passes-for-the-whole-incident.md), [2341](bugs/2341-export-is-silent-on-other-sites.md) and [2342](bugs/2342-too-many-far-markers-are-silent.md), and one breach of promise 4, [2343](bugs/2343-receiver-shortens-the-deltas-that-it-needs.md).
The three are of one kind: the listings, the board and the map know that a site's catalog is partial, and whatever else sums it up did not.

## One edit that only a returning device has

Its owner was dead, and a second owner was off, so that neither could vouch. The crew at work read both owners' items for 75 or 115 s.

| The device that returns | The old copy was last served at | The other owner's item |
| --- | --- | --- |
| hears nobody, and only one of the crew hears it. It also has a deletion and a large edit, and a reader restarts | 29 s | served |
| hears nobody, and restarts every 25 s | 36 s | served |
| hears nobody, at another site with a home name, read through the base | 24 s | served |
| loses 75% of frames each way, at 250 kbit/s, and lacks 2,500 items | 28 s | served |
| gets no frame of over 200, 260 or 330 bytes across, and has only the edit | 1 s | served |
| gets none of over 600 across, and also has 150 new items of that owner | 23 s | served, while the first owner was in doubt from 40 s |
| the same, with 330 and with 200 bytes | 41 and 37 s | **refused from 49 and 41 s** |
| gets no frame of over 150 bytes across | 41 s | **refused from 41 s** |
| the same, at another site | 41 s | **refused there, at the base and at this site** |

In the first five rows the news itself crossed before any doubt, so the reads were `only-older`. Only the sixth shows a doubt of just one owner. In the rest, what would narrow the doubt presumably does not fit in a frame that crosses.

## Starts and pauses

| Trial | Result |
| --- | --- |
| A row of three at a home site is paused for 65 s, while far items are edited and deleted | no old version |
| A reader, its crew, the whole site, the van, the base, or the base and both vans start on old disks | no old version |
| The whole site and the base do | **the van's crew served old versions from 4.5 s to about 6 s**, see below |
| A row of four starts on old and empty disks beside one level device, over a hop that loses 35%, and lacks 4,000 items (bug 2071). Eight rounds | about 3,700 reads served, four in five of them while joining, and none outdated |
| Van and reader start on old disks, with a keep, a watch, the board, the map and TAK | right, or flagged as behind |
| The same views, through two bases that only a site joins, and a cut link | right or flagged once it was mended |

A crew that starts with its van gets level with that van's old catalog in 1.4 s, which can be before the van's link works. With a backlog on a link of 32 kbit/s, a handheld then served an old version from 3.5 s to 38 or 43 s, while the van refused it. That is within the minute, and no neighbour had the news. A van could tell its crew that it is catching up while its link connects, but that would gain only the 10 s for which a crew waits.

## Bases and orders

| Trial | Result |
| --- | --- |
| Bases take over 68 items, some large. Each base in turn gets an old disk, the owner too, and then one is wiped | all read right |
| The bases' link is cut, and each is wiped, 70 s apart | all 69 read right |
| One base has its data in memory | nothing is taken over or retired |
| A wiped owner overwrites eight items that only the bases have, and each base is then wiped | all eight stay displaced, and are flagged |
| After two orders both bases are wiped or put back, and import an old export | `archived`, never the old version, and no further order |
| One base is put back to between the orders, and cut off | it serves the old versions only while alone, and the new ones once it has its mate |
| A base that owns the items comes back old or empty, and writes on an outdated condition | 412 |
| The whole crew comes back from before both orders, and edits while cut off | a conflict, with both kept |
| A courier brings edits and a deletion that an order covers and the bases never saw, and a handheld imports them | the bases have them within 3 s |
| A wiped owner restores an old export | no later edit is buried. It stops at a retired item, as is known |

## Random faults

Two bases and two sites of three lost 15% of their frames. In each of four rounds one disk was wiped or put back, one device paused, one killed, a link cut or stalled, and a reader changed sites. An order followed. Two owners wrote and deleted 24 items, four of them large.

| Seed | Build | Writes saved | Reads served | Of those, judged for the minute | Reads by the Go client, from device to device | Flags |
| --- | --- | --- | --- | --- | --- | --- |
| 1, home sites | 68afbae6 | 188 | 3,720 | 1,017 | 767 | the bases lacked a large edit at the end, which led to bug 2343 |
| 2 | 40e2cf7a | 179 | 3,216 | 836 | 650 | none |

No fault was planted to show that the other checks can fail.

## The late fixes

| Bug | Trial | Result |
| --- | --- | --- |
| 2004 | A device restarts while another's battery is low, and again after that has ended | it knows within 2 and 4 s, and the base within 3 s of its own restart |
| 2175 | Two stood-down devices come back, and are killed beside others | `silent` after 62 s |
| 2220, 2221 | A pair's other disk is wiped at another site, with and without a restart of all | a new backup within 18 s, and all is read after the owner and the base are wiped. Without a restart a stranger took it. With one the survivor joined a group first, so 2220's own rule was not shown |
| 2230 | A low device has 4,000 notes with one other | all have a new holder within 25 s, and are read after both disks are wiped |

## Needless refusals and flags

These are left.

- Where only frames of up to about 330 bytes cross, and news is stuck, every owner is doubted, at linked sites too, as above.
- In one of the eight rounds of the row, all four refused every read as `catching-up` for 75 s. The same round passed when it was played again, and the cause is not known.
- Just after a start or an outage, `cairn ready` without `--wait` says "NOT READY: 3 of 3 items here" at a home site, since it does not wait for the base as a listing does.
- For 2 to 4 s before it is `silent`, and after the asking device's own start, a stood-down device that is back at work shows as `stood-down`.
- A wiped owner's `restore` was refused as `catching-up` 20 s after its site had lost both links.
- `import` counts retired versions that it has just stored as "already known".

## Not tried

Positions, wall clocks that change, power cuts, `--lan`, the page, a revoked base, and the 30 minutes after which a silent holder counts as lost.
