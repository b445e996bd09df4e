# 3201, 3205, 3206. A version in conflict was read with no flag

**Fixed.** **Found** by a model that recorded clients' requests under faults, on real processes.

| Bug | Showed |
| --- | --- |
| 3201 | Readers got the version on top unflagged for up to 0.8 s, for about 5 s after a merge, and for good if the crews parted meanwhile |
| 3205 | A device that had served it flagged was killed, and served it unflagged after its start |
| 3206 | The owner lost its disk, and within 40 s the conflict had ended everywhere, with no write |

**Cause.** Only a notice said that a version was in conflict. That travels apart from the version, and reaches the disk later. Only the owner's receipt said that the write had missed the version before it, so without that the ages settled the order.

**Fix** (`item/beside.go`, `holding/notices_carried.go`). A commit that is signed beside a version names it, and says whether its write had missed that. A device takes the notice from the commit as it stores or serves the body, and an owner without the receipt goes by the commit.

**Rejected**, on paper. Holding reads while the sums of notices differ would stop reads at every merge.

**Left.** A fork that the owner finds only later, as after a lost disk, has no commit to name it, and its notice still travels apart. A listing of a version whose body has not come can lack the flag until the notice comes.

**Cost.** Such a commit is 10 bytes longer. 68afbae6 passes the field on and ignores it.

**Tests.** `TestAVersionInConflictIsNeverReadWithoutItsFlag` and `TestAConflictOutlastsItsOwnersDisk`.
