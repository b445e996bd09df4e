# The store: roles in file names, the rest in one log

## The problem

A backup must outlive a crash, a pending version must never be served, and no crash may bring back a
version below one that was served. Yet most bodies are copies that come and go all day, where an fsync
and a log record each would be wasted. The same code has to run on a fake disk, or the simulator's
crash tests would try something other than what ships.

## Options

The first three rows were measured before the store was written, with 2,500 durable puts of 5 to 200 KB.

| Option | Memory | Bytes written per byte put | Verdict |
| --- | --- | --- | --- |
| SQLite, WAL, full sync | 17 MiB | 2.3 | too near the memory budget, and over the flash budget of 2 |
| Pebble | 44 MiB | 5.5 | over both |
| A file per body, metadata in bbolt | 8 MiB | 1.5 | fits, but bbolt maps a real file and cannot run on a fake disk |
| A file per body, roles in a log | | | not built: without the log, Open must guess. "Copy" unpins backups and serves pending versions |
| **A file per body, its role in its name** | 2.3 MB of heap | a copy is written once, with no record | chosen |

With the role, the length and the time of saving in the name, the log is left with what can be learned
again or done without: the catalog, partners and notes. A change of role is one atomic rename.

The price is that a rename and a log record are two steps. The file goes first, so a crash between them
leaves the new role with no partner, and the device looks for one. The other order would report the
loss of a body that was never there.

Changes are marked in memory, not queued as bytes. A full disk then makes nothing pile up, and after a
failed sync the log is cut back and the records are written afresh, since a second fsync may succeed
without saving them.

Small bodies have since moved into [bundles](bundles.md), under the same names.

Put does not raise the catalog, though Open does. Every rise is news that its caller must spread.

## Measured

`go test -bench . ./internal/store ./internal/delta ./internal/erasure`, on a busy 32-core AMD EPYC virtual machine.
The heap was read once from the runtime, before and after an Open.

| What | Result |
| --- | --- |
| Open with 1,200 bodies and 20,000 or 200,000 items, real files in the page cache | 12 ms, 63 ms |
| Heap after that; size of the log | 2.3 MB, 19 MB; 1.2 MB, 12 MB |
| Remove, Put and BeforeServing of a 50 KB copy on the fake disk | 3.0 µs |
| Get of it | 2.4 µs |
| Apply a patch of 3,000 bytes to 100 KB: in one place (no zstd), in 30 places (zstd) | 31 µs, 126 µs |
| Rebuild 100 KB with every fifth piece lost | 116 µs |

## What failed

The crash test passed its first 30 scripts. More of them found two mistakes:

- Script 187: a change of role failed at its sync, and the file kept its new name. That looked harmless,
  since the caller had asked for it. But a higher version was then served and evicted, and after a crash the
  lower one was servable. The rename is now undone.
- Scripts 2266 and 3620: a crash in the middle of a promotion also brought back a higher copy whose removal
  was not synced. Open kept the copy and reported a lost body. Removals are now synced before a role changes.

After that 5,000 scripts passed. Six syncs were then left out, one at a time. The 33 quick scripts caught five.
They missed the sync at Open of what a killed process left behind, which now has a test of its own.

The log first stored each item's key, to save a hash at Open. Fuzzing made a record whose key and name
disagreed, and Open refused the folder. Hashing costs about 2 ms for 20,000 items, so the key went.
