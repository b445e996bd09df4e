# 412. `put` of an open GeoPackage shares old content

**Showed.** A reader got "safe to enter" after the writer had put "collapsing".

**Cause.** SQLite keeps the latest edits in `FILE-wal`. `put` read only `FILE`. In a folder it also saved the log as an item, which outlived the real one, and
which a reader's SQLite then applied to the newer database.

| Option | Against |
| --- | --- |
| Warn, and save | A script does not read warnings, and readers still get old content. |
| Copy the database through SQLite | All of SQLite in every router's program, for one command. |
| Apply the log by code of our own | A second reader of another project's format, racing with its writer. A mistake gives a wrong map silently. |
| **Refuse, and name the cause** | The layer must be closed first, even if its log happens to be applied already. |

**Fix.** A database is known by its content, and found behind a link or the standard input. It is refused while its `-wal` or `-journal` holds anything.
A folder's `put` never saves those files, or `-shm`. Any file whose size or time changes while it is read is refused too.

**Not covered.** A pipe hides the file from `put`, and the page and the API get only bytes. [Bug 1610](1610-open-database-by-pipe.md) covers those.

**Test.** `as_saved.txtar` in `cmd/cairn`. The change during a read has no test.
