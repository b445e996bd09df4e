# An outside check of the upgrade, and of a mesh beside a camp

Somebody who wrote none of it tried 68afbae6 on real processes, each in its own network namespace. The page ran at 1e4ce307. The last soak, the 50 devices and the saved files ran at e206dc62.
**No saved version was lost, and no read was wrong.** One sum was: with home sites, `ready` said "Whole incident: 100%, 2 of 2 items" beside a base with 302. Another check had just found that, and since 89f213fa the line says `UNKNOWN`.

## The five promises

Earlier checks of the mesh had no keyed or queued writes, no links beside it, and at most 18 devices.
Here nine devices in three named crews had `--lan` beside `--mesh` or a radio, and two bases stood on the LAN. Each device edited and deleted four items of 60 bytes to 600 KB: by HTTP with a key and a base, by the command, and by each with a queue. All read without pause, half with no floor and a fifth by `Range`.

| Soak | Saved | Queued | Reads answered | Broken promises |
| --- | --- | --- | --- | --- |
| Mesh, 4 minutes of faults | 901 | 15 | 17,720 | none |
| Mesh, with more splits | 895 | 22 | 17,688 | none |
| Mesh with home sites, 5 minutes | 1,023 | 44 | 19,408 | none |
| Radio, 4 minutes | 889 | 15 | 17,740 | none |
| Radio with home sites, 5 minutes | 1,158 | 1 | 21,000 | none |

The faults were 38 splits, 39 changes of cables, 13 kills, 10 stops, 7 pauses, 9 old disks and 4 empty ones. Disks were lost at least 75 s apart. For part of the time the mesh dropped packets of over 1,280 bytes, and 2% of the rest.
The checker made the demands of [the earlier one](outside-check-of-mesh.md#method), except the two about a lone device's save and a start on an old disk. At the end five devices had to give every item's last saved or queued write. It found each of five errors that were planted in a record. No conflict was left, and every outbox had drained.

On a mesh of 50, three old disks started up to 5 s after the announcer was killed, five times. They refused reads for 4 to 7 s, and then gave the latest version. Islands of 32 and 18 read each other 3.3 and 4.0 s after they met.

## Upgrading a running incident

Four radios and a linked base of 8756eff2 had edits, deletions, a displaced version, records with statuses, and TAK markers, emergencies and chat. One was cut off, with 21 queued writes of all those kinds. The control was the same play with a restart in place of the upgrade.

| Tried | Result |
| --- | --- |
| The changelog's steps, and then the merge | Items, the board's statuses and what a new TAK client gets were the control's |
| Edits, deletions and cancellations of what the old release wrote | All stood, with no conflict or dispute |
| The old command against a new node, and the repeat of an old key | All worked. The repeat did not pass the later edit |
| Six kills of each node, 5 to 70 ms into its first start | The same items and statuses |
| The disk from before the upgrade, with its outbox, put back after later edits | No later edit was erased, also when it started beside only an empty device |
| The old page left open, and old drafts in the new page | They saved. Over an item that had changed, both showed the change first |

## At camp

A crew of three with budgets of 16 MB was stocked with 25 MB, by radio and by mesh. It left in mid-stock, and members were killed, wiped and put back. `ready`'s counts equalled what could be read in 21 of 22 looks. In the other, a member had started 2 s before, and nine counted items were not served yet.
The base had all 249 items when the whole crew was then wiped. A lone device refused to save through a base whose data was in memory. After its base was revoked, its backup was made again on the next.

## Files

| Tried | Result |
| --- | --- |
| The first 256 KB of 74,853 real files, packed and unpacked. 40,040 took the text form | byte for byte |
| 448 whole files with 215 extensions, 94 MB, saved over a link. Then the owner was wiped and the holder killed | byte for byte on both |
| 164 variants of three kinds of layer, a record, a token, a revocation and an identity, as other programs save them | No silent misreading and no crash. Rejections named their cause |

## Times

Two linked devices ran on cores that others shared, with one run for each release and mostly the median of three tries. So only large gaps count. The catalog had 10,000 notes, a tenth of them records.

| Seconds | 8756eff2 | Now |
| --- | --- | --- |
| `put` of 10 bytes; of 16 MB | 0.07; 0.93 | 0.04; 0.78 |
| `put` of 195 KB of prose | 0.10 | **0.20** |
| `get` of 10 bytes; of 16 MB | 0.04; 0.16 | 0.03; 0.20 |
| `ls`; `ready`; `board` | 0.28; 0.09; 0.41 | 0.15; 0.02; 0.30 |
| `export`; `import`, of about 70 MB | 2.5; 4.8 | 1.4; 3.6 |
| `fleet`; `retire --yes` of 9,000 items | | 0.02; 0.87 |
| `GET /v1/features` of everything | 2.4 | **2.9** |
| The page's first view of items, the board and Ready | | 0.3, 0.8 and 0.7 |

The one clear step back is the packing of prose, which is [bug 1901](bugs/1901-texts-are-slower-to-save-and-read.md). The slowest answer is the whole feed of features, in both releases. Neither was changed.

## Needless refusals and flags, left as they are

- `cairn handover` does not count a base, though that holds everything. With `--to base` it says that no such device is in reach, while status shows the link as up.
- With home sites, the first `ready` for a selection exits 3 even at camp, since it does not wait for the base's names as `ls` does. For about a minute after leaving camp it exits 3 again.
- For some seconds after a member restarts just outside camp, the others' catalogs count as behind, and `ready` is false.
- After all devices have restarted together, as in an upgrade, nearly every earlier row of the board says "its age is not certain".
- An old disk that replays queued statuses beside only an empty device disputes the later ones. The board then shows the status that leaves more to do. Among current devices it refuses its replayed writes as `superseded`, and tells TAK clients to send again what was in fact shared.
- If the base with the largest budget has its data in memory, a lone device links only to it, and gets `no-room` though two sound bases are on the LAN.
- A record with `"people": 12.0` counts as broken.

One flag ends early. A crew that leaves camp with part of the catalog shows as behind for about 20 s, and then gives the items that it has heard of as the whole incident: 1,504 of 4,002. That took a LAN of 300 kbit/s, and it is what any island says after a split.

## Not played

The bridges had no delay, no hops and no shared airtime. There were no power cuts and no .deb, and the page met no fault but the upgrade. The Go client was used only through the command.
