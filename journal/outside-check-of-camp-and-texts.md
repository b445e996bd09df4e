# An outside check of the camp's LAN and the text form

Somebody who wrote neither tried both on real processes, each in its own network namespace, at c42fad8b, e47d327a and bacf14ba. The machine's load was about 80 on 32 cores.
**No saved version was lost, and no answer was wrong.** Three lesser findings are bugs [1900](bugs/1900-a-living-member-is-repaired-without-positions.md), [1901](bugs/1901-texts-are-slower-to-save-and-read.md) and [1902](bugs/1902-stray-no-room-at-camp.md).

## The five promises, at a camp under faults

Two bases, a crew of three with radios and a lone device wrote, deleted and read without pause, while they were stocked with 200 items of 100 or 400 KB. In the fourth run one member was the release d600f253, with only its radio.
Four runs of 200 s had 23 pulled cables, 18 stops, 11 pauses, 10 kills, 7 empty disks, 5 old ones and some radios cut off. Disks were lost at least 85 s apart. The clients recorded 6,590 writes and 22,948 reads.

| Promise | The record was checked for | Found |
| --- | --- | --- |
| Saved | a refused write that was read | none |
| Whole | a body that nobody wrote, a number with two bodies, or an unmarked age out by over 2 s + 1% | none |
| Never backwards | an answer below its floor, or below an earlier one from the same disk | none |
| Converged | a replaced version that was served 100 s later, or 65 s after the last fault; a deleted body's marker in any folder | none, but for a displaced large version, as [documented](large-bodies.md#how-they-work) |
| Survives | at the end, a saved item that a base cannot read, or an edited one that any device cannot | none |

The search for markers sees only bodies that do not pack. The checker was written for these runs, and was not tried on planted faults.

## Single trials at camp

| Promised | Tried | Result |
| --- | --- | --- |
| A start answers only once it is level | each of two equal bases and two lone devices got an old disk, and was read at once | `catching-up` for 4 to 5 s, and then the latest version |
| An owner gives no number to two bodies | a lone device wrote at once on an old disk, and with `If-None-Match: *` on an empty one | on top everywhere; 412 |
| A lone device saves over the LAN | its base was wiped while it was away, and later killed. Then it lost its own disk | new backups 2 s after its return, a save on the other base in 0.5 s, and all items back |
| `ready` says how much of the incident the crew has | unplugged in mid-fill, after edits and deletions, with a member dead, and with its copies removed | its count equalled what could be read, all ten times |
| A crew gets one copy of every item | 25 and 46 MB with large bodies, on three budgets of 20 MB; 25 MB with the radios cut off | 100% within 30 s; with radios cut off, all could be read after a minute |
| Hints are only hints | every kind of hint was damaged in the logs of a base and two devices | all start and read everything. A newcomer got 4 of the 20 most read items, against 10 before |

With 25 MB and radios on, one member took no large body and left half its budget empty, in three runs of three. The crew still had everything. With 29 MB on three budgets of 14 MB, it stayed at 98%.

## The text form

| Tried | Result |
| --- | --- |
| 1,219 files of up to 16 MiB: the corpus and samples, some with CRLF, a byte order mark, UTF-16 or code page 1252, and odd times and fractions | byte for byte after `put`, over a link, in ranges, after a kill, and through `export`, `unpack`, `import` and `restore` |
| 132 variants of a table, a track and a JSON file, as other programs save them | byte for byte on a second device |
| 137 edits of 25 MB in all | right, for 110 KB on the link |
| two folders of 8756eff2, with 205 files | open whole |
| d600f253 beside this release, by radio and by link: five texts of 400 bytes to 900 KB and their edits, both ways; then each side lost its disk | all read, and all came back |
| d600f253 as a late reader beyond a link, as the far end of a link that was idle for 80 s, and as the importer of a new export | all read |
| d600f253 turning up in the middle of transfers at 9,600 bit/s | all arrived |
| a backup of d600f253 with a budget of 600 KB, which stores more than the new owner counts | it stops at the same bytes as beside its own release |
| d600f253 on a new folder | it refuses, and names the format |

The worst gap in time to 8756eff2 is the read of a 16 MiB track: 0.57 s against 0.08. Saving it takes 5.3 s against 2.5.

## Changed tests, read a second time

| Change | As strict as before? |
| --- | --- |
| Marks removed for bugs 1349, 1419, 1453, 1677, 1701, 1750, 1751 and 1802 | Stricter. The ten-minute wait that went with 1419 is implied by the minute that is now demanded |
| New marks for seeds 93009456 and 93009487 | They excuse only seeds that were not played before, and the second is gone again |
| Added cases and hooks in custody, order, store, pack, TAK, search and the overlay | Yes, or stricter |
| The format 5, and the mesh's 1,024 devices | Yes. They follow the product |
| `stepAside` in `TestAPauseIsNoSilenceOfPartners` | Yes. It still fails if a pause counts as running time |
| in `TestABackupHandsOverForAnOwnerThatIsAway` and both `TestTimeFor200KB...` | Yes. Their limits and their checks against an early copy are unchanged |
| in `TestAnyHolderTopsUpAVersionWhoseOwnerIsAway` | Yes for the top-up, which takes 7 min 52 s as under the old rule. But its first form now ends with five holders, where it demanded four |

So the five keep their checks, but no longer say that one of three may vanish at hand and cost nothing. That is the change of behaviour that bug 1731 chose. With positions, one who walks or drives off starts no repair. Without them, one who drives off does (bug 1900).

The new rule also changes a verdict inside about 100 other stories. We read ten whose subject is near it, and one proved nothing: `TestShortRunsAddUpToHalfAnHourOfSilence` was met by a top-up within six minutes, also under the old rule.
It now has no room for a third, and demands no backup at 27 minutes and one at 38. It fails if each start forgets the earlier silence.
