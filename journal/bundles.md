# Bundles: small bodies share files below the store

## The problem

Each body was a file. A note of 100 bytes took a block of 4,096 (bug 38), every new copy had the log synced within a second, and no copy was ever synced, so the simulator's power cut took half of them.

## Options

None but the last was built. The store's order of syncs has had dozens of fixes for failing cards, and the aim was to keep them all.

| Option | Why not |
| --- | --- |
| Charge each body whole blocks | A budget would hold a tenth of the notes, and thirty sums would have to agree |
| Small bodies in the log | One fsync a write, but a deletion rewrites the whole log to erase its bytes, and losing the log would lose own items |
| Segments that are appended to, with records for renames and removals | A removal needs room on a full disk. A failed sync leaves a hole that a later process cannot see, and a hole where a removal was brings an old version back |
| Slots that are overwritten in place | A torn write hits the neighbours |
| **Immutable bundles, with the removed members in the file's name** | Chosen |

A removal is then a rename: atomic, possible on a full disk, and already covered by what mends names after a failed sync. The store still sees one name for each body, so its crash tests apply as they are.
One rule gives the safety: an old place is given up only once the new one is durable. A start that finds two keeps one.

Pinned bodies are still written and synced as files, so "saved" takes the path that it always took. They are bundled only beyond 256, since one bad table costs up to 64 of them.
Copies are bundled up to 8,192 bytes and pinned bodies up to 4,096, where a bundle gains most for that risk.

## Measured

Real processes on ext4, on a busy machine, with a catalog of 20,000 items. The card's figure is its block device's own count over 90 s, on one device of a crew of 16. It depends on how many of the notes that device happens to back up: three and four in the third row, and uncounted in the first two.

| Beside two notes of 1 KB a second | MB an hour | Flushes an hour |
| --- | --- | --- |
| Before | 167 | 7,000 |
| Bundles, and no sync of the log for each small copy | 83 | 2,000 |
| And new small copies wait in memory (two runs) | 52, 53 | 2,000, 2,100 |
| The target; the notes' own bytes | 25; 9 | |

What is left is mostly the file system's journal, for about 25 commits in 90 s: nine for the log, two for each bundle, and about five for each backup.
**A device that backs up every note gains nothing.** It makes the same syncs as before, when its card took 884 MB an hour. One run with bundles gave 321, most likely on a device that had many backups.
The next step there is to let a backup's change from pending to pinned, and its voucher, ride on a later sync.

| Importing 8,800 items of 5 KB | Seconds |
| --- | --- |
| Before (two runs) | 4.5, 4.8 |
| Now (three runs) | 2.3 to 2.4 |
| `tar` of as many files, with one sync | 0.6 to 1.0 |

| 96 devices of `small`, seed 1, which all lose power at 600 s | Miss from 630 to 900 s | Copies at 640 s |
| --- | --- | --- |
| d3c70b5; with the clocks 8 hours on | 31%; 51% | about half |
| Copies are synced after 30 s; with the clocks 8 hours on | 17.6%; 17.4% | 101,700 of 103,100 |
| No power cut | 15.9% | |

The rows of d3c70b5 are from an earlier run, so other changes since have a part in the gain, above all at night. Linux writes a file back after 30 s anyway,
so a real card kept more than the fake disk did, and the sync adds no data to what is written.

## How it was tested

The store's random scripts run again with a bundling at every step, and `internal/disk/bundle` has its own against a model. Both cut the power before every operation, also on full disks and after failed syncs.
Neither found a fault, so six safeguards were taken out one at a time. The scripts caught five. The sixth, for a bundle that is left under two names, now has a test of its own.

Found by reasoning instead: a remount can undo a bundle's rename, which would have hidden all its members until a restart. And a bundle that one start cannot read may be readable at the next, with members that are outdated by then, so it marks the folder as haunted.

## How near the limits

**The card** took 59 and 68 MB an hour in two later runs, with 2,500 and 3,500 flushes. Nothing was changed for it between them, and the device's backups were not counted.
By the slope, a further commit of the journal costs 22 KB. The target leaves 16 MB beyond the notes, or 730 commits. The log takes 360, and an average member's backups would take 480 at one each, where they now take about five.
So 25 needs syncs that change no metadata: a log that is written into blocks that it has already, with small backups in it. The options above say what speaks against that.

**An import** of 8,800 items took 2.4 to 2.7 s in five later runs, while `tar` took 0.14 to 0.79. Into a stopped device it takes 2.0 s, of which 1.7 are CPU. The signatures alone take 0.4, so no ratio to a quick `tar` can be met on one core.

**A local read of 200 KB** took 215 and 235 µs of CPU, or 2.9 times what `http.FileServer` did, which never sees the bytes. The API now gives the buffer back once it has sent it: 141 and 157 µs, or 1.9 and 2.3 times. The target is 1.5.
That had been priced at a quarter and left, since a buffer that is reused too early is a wrong answer. So only a body that was read from the card for that one request is given back, and every other caller leaves its own to the collector.
Of what is left, the socket takes a quarter, reading the file another, and the checksum a ninth. Sending the file unseen would save the last two, and serve a damaged body.

[Small writes](small-writes.md) has the folder of 1 KB files, and `notes`. [Later sums](speed-limits.md) correct those of the card and the read.
