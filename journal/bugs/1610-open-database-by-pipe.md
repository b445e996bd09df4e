# 1610. An open SQLite file that came by page, pipe or API lacked its latest edits

**Fixed, but for an edit in place that a crash has cut short.** It is what [bug 412](412-open-database.md) had left.

**Cause.** Only `put` of a file can look for the `-wal` beside it. The database's own bytes are the same whether or not that has edits.

**Fix.** The API refuses a body whose header names a write-ahead log, unless `Cairn-Database-Closed: true` comes with it, or it is restored from an export. `put` sends that once it has checked, and refuses such a pipe. The page sends it only for a body that it has read from the device.

| Option | Why not |
| --- | --- |
| Let a body pass that equals the item's version | That is just what an open database looks like after an edit |

**Cost.** A closed database in that mode is refused by the page and through a pipe too.

**A rollback journal.** A crash in the middle of an edit leaves some of its pages in the file. If the edit changes the file's size, the header gives another, and such a body is now refused in the same way. These are four edits of 10,000 rows by SQLite itself, each killed before its commit:

| Edit | Without its journal, SQLite says | Refused |
| --- | --- | --- |
| Add rows | Damaged | Yes |
| Make each row longer | Damaged | Yes |
| Change each row in place | Sound, with 3,014 rows unchanged | No |
| Delete half of the rows | Sound, with 6,507 rows | No |

**Why no rule ends the rest.** The last two files pass SQLite's own check of integrity, and hold what a finished edit of fewer rows would leave. So only refusing every database would refuse them. That would end GeoPackages by the page, and break each program that sends one.

**Tests.** `TestADatabaseThatMayLackItsLogIsRefusedUnlessItsClientHasChecked` in `api`, its namesake in `page`, and `as_saved.txtar`.
`TestADatabaseThatACrashHasLeftHalfGrownIsRefused` has the sizes, and `TestADatabaseThatACrashHasLeftHalfEditedInPlaceIsRefused` is marked.
