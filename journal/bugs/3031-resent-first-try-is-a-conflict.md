# 3031. Just after a lost disk, a resent first try was saved as a conflict

**Fixed.** Nothing was lost, and readers were told. **Found** by a model that played the fault scripts against the release. At 8756eff2 the write got `superseded`.

**Showed** in `repeat_at_start_skips_list`, for one to four owners of four. It is the case of [bug 2320](2320-resent-try-on-top-for-seconds.md), which has the details. Now all four answer `superseded`.

**Cause.** The write did not wait for the names of the item's earlier writes, which its backup has.

**Fix.** A write that would go beside a version which this disk has not signed waits while those names are coming: 1.5 s for each further witness, and for four fifths of its client's wait at most (`writing/earlier_writes.go`). A write that names its base, or whose owner is alone, does not wait.

**Cost.** A write that is going to be a conflict waits 1.5 s if no neighbour has those names, and its item has had over 15 writes.

**Test.** `TestAnOwnerOnANewDiskKnowsAResentFirstTryAtOnceBesideItsBackup` was marked. It replaces the case "beside its backup" of `TestAFirstTryThatIsResentAfterManyEditsAndALostDiskStaysBelowThem`, which demanded the conflict.
