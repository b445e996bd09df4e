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

## Tried or priced, and left

**A local read of 200 KB** takes 214 µs of CPU, against 69 for `http.FileServer`, which never sees the bytes. The socket takes 26% of that, reading and allocating 22%, the collector 15% and the checksum 6%.
Reusing buffers could save about a quarter, which would still be over twice the baseline. A buffer that is reused too early is a wrong answer, and five reads a second take 0.1% of a core, so it was not built.

**A folder of 1 KB files** still takes 3.3 times its airtime; 64 writes at once in place of 16 gave 3.5. The air is full, and a commit and a frame alone make 1.3.
In the simulator, 600 such writes in a crew of 16 took 755 frames of data from the owner, 386 from members for those who had missed one, and 1,770 short ones of custody, news and requests.
Sharing handshakes could save a part of the last. The larger gain is to XOR the repeats of small bodies, as riders do for large ones.

**`notes` on 128 devices at 50 writes a second** misses 53% in a run of 240 s. Backups take 34% of the air, and custody's talk 12%. A tenth of its items have over 200 KB, so shared frames for the small ones could not bring that to 35%.
