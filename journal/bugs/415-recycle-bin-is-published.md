# 415. `put` of a drive publishes its recycle bin, or stops at `lost+found`

**Cause.** It skipped dot files and three exact names.

**Fix.** It skips what systems and programs leave unseen, by one list of patterns in any case, and names each thing that it skips.

**Not chosen.** Windows' own mark for a hidden file is lost in a copy or an archive, and each driver shows it differently. Skipping whatever cannot be read
would call a folder saved that lacks a map, so any other unreadable file still stops `put`.

**Cost.** A person's own file with such a name must be put by itself.

**Test.** `as_saved.txtar` in `cmd/cairn`.
