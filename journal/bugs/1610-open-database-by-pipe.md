# 1610. An open SQLite file that came by page, pipe or API lacked its latest edits

**Fixed.** It is what [bug 412](412-open-database.md) had left.

**Cause.** Only `put` of a file can look for the `-wal` beside it. The database's own bytes are the same whether or not that has edits.

**Fix.** The API refuses a body whose header names a write-ahead log, unless `Cairn-Database-Closed: true` comes with it, or it is restored from an export. `put` sends that once it has checked, and refuses such a pipe. The page sends it only for a body that it has read from the device.

| Option | Why not |
| --- | --- |
| Let a body pass that equals the item's version | That is just what an open database looks like after an edit |

**Cost.** A closed database in that mode is refused by the page and through a pipe too. A rollback journal that a crash has left shows in no header, so only `put` of a file sees that.

**Tests.** `TestADatabaseThatMayLackItsLogIsRefusedUnlessItsClientHasChecked` in `api`, its namesake in `page`, and `as_saved.txtar`.
