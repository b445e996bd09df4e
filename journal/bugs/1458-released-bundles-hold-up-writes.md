# 1458. After a merge, a holder on a slow card confirmed no write for minutes

**Fixed.** **Found** by a model testing cards from outside.

**Showed** on real nodes, with 50 ms for a flush. The holder's 1,000 bundled notes had been edited while it was away. For 150 s it confirmed no write, and refused reads.

**Cause.** Each outdated backup became a copy. A bundle's member did so by a file with its own sync, and new writes waited behind them all.

**Fix.** It is written like any new copy, with no sync, and the member goes after the log has that (`store/write.go`).

**Cost.** A kill within a minute can lose such a copy. Beyond 2 MB that wait for the card, members take the old way.

**Test.** `TestReleasingBundledBackupsTakesNoSyncForEach` failed before. The tester's script holds.
