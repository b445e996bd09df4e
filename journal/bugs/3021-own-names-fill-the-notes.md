# 3021. The receipts of 64,000 own names filled the store's notes for good

**Fixed.** **Found** by a model testing room from outside, on real processes.

**Showed** on a device that had written 64,000 items. A keep, a revocation and an order got "disk full", so it and its neighbour refused every read. After a restart, removed and deleted writes came back, and a used key took another body.

**Cause.** All notes shared 8 MB, and each own item keeps the receipt of its last write, of about 130 bytes. Most callers ignored the refusal, since each took its own note for small.

**Fix** (`store/notes.go`). The shared limit is gone, so a note of a sound size is never refused. Each kind of note mirrors a table that has its own bound, as witnesses, notices, devices and receipts do. Notes are kept by kind, so that listing a few does not walk the receipts.

**Rejected**, on paper. Checking the refusal at 31 callers would have turned the loss into a device that refuses all writes at an eighth of its stated limit. Dropping old receipts makes a repeat look like one after a lost disk.

**Cost.** An own name takes about 130 bytes of the log and under 1 KB of memory. A rewrite of the log encodes the notes in one piece.

**Test.** `TestManyNotesOfOneKindCrowdOutNoOthers` failed before. On real processes a device then saved 461,456 own names, in 2,300 s on a loaded machine. The check of 500,000 ran out of time, and gave no verdict.
