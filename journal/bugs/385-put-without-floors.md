# 385. Where floors cannot be kept, `put FOLDER` never ends, and `put` drops a caption

**Found** by a model testing the commands on real processes.

**Showed** without `HOME`, or with it full or read-only. Each `put FOLDER` saved the same 16 files anew, and said "0 saved". A `put` over an item with a caption removed that.

**Cause.** The floor's error was taken for a failed write, and in a read for "no earlier version".

**Fix.** `put`, `rm` and `restore` go on without floors that fail. If they have saved anything, they report that at their end, and exit 1 as before.

**Cost.** None known.

**Test.** `no_floors.txtar` in `cmd/cairn`, which failed before.
