# An outside check of retirement

A tester who had written none of [it](retirement.md) listed what is promised, read the code, and then used it as an office would.
Each scene had two linked bases, a van and two to four handhelds. They were real processes, with bridges in a network namespace as the air.
The scripts were not kept. No saved version was lost in any scene. The wrong answers came from what an order *selects*, and not from how the bases confirm it.

## The promises, and what was seen

| Promise | Tried | Result |
| --- | --- | --- |
| A retired version is on two disks, is repaired, and a base serves it | With all field copies gone, each base in turn got an empty disk and then an old one. One was revoked and replaced, and so was the owner. There were deletions, an empty body and one of 600 KB | Held. Each base was filled within 8 s |
| The same after damage | Bytes changed in three bodies and a chunk, on either base | All were mended. One took over 70 s |
| Handhelds unpin only what two bases have | Budgets of 1 MB, no order, and then the owner's disk and each base's lost | All 120 items were read. At first the crew's only writer was refused for good ([2132](bugs/2132-only-writer-is-never-relieved.md)) |
| Later edits, queued writes and unseen versions stay | Edits, deletions and new items beyond a split, below and above the order's limit. They came back by radio and by export | Held |
| An old disk or export brings nothing back | An owner's old outbox, with and without a base. Old exports and old handhelds | Held |
| A write erases only what it names | The owner wrote retired names from its own disk, an empty one and a replacement | `If-None-Match: *` succeeded on an empty disk ([2171](bugs/2171-empty-disk-creates-a-retired-item.md)). The old body was kept as displaced, and outlasted the loss of each base |
| Victims and hazards stay, and no earlier state passes for the present | `--owner` of a device that had marked another's worksite, followed up a note, and edited and deleted TAK markers | A worksite that had been opened again showed as complete, and "bridge open" replaced "bridge collapsed" ([2170](bugs/2170-follow-up-retired-alone.md)). Urgent items were retired too |
| `ready` tells the truth | The manual's daily order, over a kept basemap | The map went, and `ready` said "Ready" ([2173](bugs/2173-basemap-is-retired.md)) |
| A bad order removes nothing | Files that were cut, doubled, flipped, empty, too long, replayed, or given a line end. Another incident's order, an export and a folder | Each got a clear error. `--out` wrote over an export ([2172](bugs/2172-order-overwrites-a-file.md)) |
| A base drafts no order beside an earlier release | 7df07213 in the crew | It did draft one ([2174](bugs/2174-guard-misses-the-last-release.md)). The old device stopped serving its outdated copy within 32 s |
| Unknown never looks well | A stood-down device came back, wrote and died. An empty base was exported | [2175](bugs/2175-standing-down-has-no-end.md) and [2176](bugs/2176-export-is-silent-on-retired-items.md) |
| Earlier folders open whole | Folders, outboxes and exports of 8756eff2 and 7df07213, with large bodies | Held. An empty device took all of both exports |
| Large bodies, sites and watches | A retired body was edited or deleted, and one had the same bytes as a live item. Another site's outdated copy was read | Held. A watch gets `reset` |

The scenes of 2170 to 2176 and 2132 were played again on 49051834 or b2b46105. All passed but that of 2175.

## Random faults

Four owners wrote and deleted for three minutes, all seven devices read, and the office gave orders. Seeds 2 and 4 had home sites, and seed 5 had few orders and little room.
Each answer was held against the writes: the same bytes, no step back on one disk, nothing outdated for 85 s, and the right age.
At the end both bases and a handheld had to give the last saved version of every name. A base lost its disk only after both had ceased to show that risk.

| Seed | Build | Orders | Base disks lost | Handheld disks lost | Splits | Writes saved | Reads answered | Flags |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | de2cc918 | 15 | 5 | 1 | 5 | 1,396 | 2,300 | 0 |
| 2 | 49051834 | 16 | 4 | 1 | 2 | 1,471 | 2,430 | 0 |
| 3 | 49051834 | 17 | 5 | 1 | 4 | 1,212 | 1,976 | 0 |
| 4 | b2b46105 | 18 | 4 | 1 | 1 | 1,517 | 2,362 | 0 |
| 5 | b2b46105 | 3 | 6 | 3 | 3 | 1,242 | 2,281 | 0 |

No fault was planted to show that these checks can fail. The cores were shared, which is why they allowed 85 s and not 60.

## What is left

- **A stood-down crew that comes back and falls silent is not called silent** until a later order has ended that.
- A keep spares items only on the base that drafts the order. So give it to both, and again after a lost disk. This is from reading.
- On the owner's own disk, `cairn restore` stops with "condition failed" at a retired item, however often it is repeated.
- A third base on an empty disk is not filled while its neighbour has another mate, and the handhelds behind it get `archived`.
  After the middle one of three had lost its disk too, it had copies of all 38 versions within 45 s, but only one base had pinned them. The status showed that.
- A base whose budget is too small shows no risk itself. Its mate does.
- The chunks of a retired large body stay on handhelds as copies, until they are evicted or the item is deleted.
- `--older-than` takes no days.

## The checker's changes in 9e27a0f3

They weaken no rule in a run without an order. Each new excuse needs a holding that is reported as `put-away`, an order that covers the version, or a plan with two bases.

Two things are taken on trust in a run with one. Nothing holds `put-away` or `archived` against the signed orders, so a device that hid too much would be excused until the last audit.
And `checkSafe` counts a base's card for any handover, even if the device never heard of that base.

## Not tried

A power cut, a wrong clock, the page in a browser, two orders at once, and any size beyond seven devices.
