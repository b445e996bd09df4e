# 35. Past 65,536 writes, a backup slows twentyfold

**Found** by a model in an earlier check.

**Showed** with six writers on a fast link, whose writes then timed out.

**Cause.** A backup fetches an item's whole list of writes before it confirms one. Once the lists were full, each write fetched again what had just been dropped, and so dropped more.

**Fix.** A device does not fetch below the lowest entry of a list that it has itself trimmed in this run (`custody/lists.go` `toFetch`).

**Cost.** None known. The run of 25 minutes that showed the CPU time after a lost disk was not repeated.

**Test.** `TestWhatAFullListHasForgottenIsNotFetchedForEachWrite` in `internal/custody`, which failed before.
