# 1217. Two bodies under one number are not flagged until their owner meets both

**Found** by a model reading the manual's limits (R1.16).

**Showed** in the first test below, which makes the tie by hand. Real disks draw one with [a small chance](../../docs/limits.md#order). Readers got either body with no flag, and `If-Range` at two devices would have blended them.

**Cause.** News, catalogs and the `ETag` name a version by its number alone, and only the owner compared lines.

**Fix.** A commit says so if no clock gave it its number. While its owner is unheard, each holder recites such a version's line to its neighbours every 20 s. A device that hears another line for its own body, there or in an audit, sets a notice that reaches every reader as a conflict. A conditional `Range` of such a version, or of any small one, is answered whole.
Once the owner had given one body a new number, a holder that let that body go also ended the notice of the other. A device that has heard of the tie no longer does. Nor does one that was away for all of it: a drawn or flagged version that is spent, and was never displaced there, leaves the notice alone. That could keep a needless flag, but the same 6 of 1,000 seeds of `lab search --order --first 364000` fail with it and without.

| Option | Why not |
| --- | --- |
| Put the digest in the `ETag` | It breaks programs that read the `ETag` as the version, as the manual lets them. |
| Put bits of the line in the catalog's digest | Two catalogs would differ for good, and no sketch of versions could say where. |
| Answer every conditional range whole | Resuming any photo would fetch all of it. |

**Left.** Two disks can still draw one number, since they cannot talk. A version that a right clock has numbered is trusted in ranges: another disk's draw would have to fall in the same quarter of a second, and then tie. A holder recites 12 versions at a time, so one with more takes longer, which `TestHoldersThatMeetTellOfManyTiesWithinAMinute` is marked for. Reciting all within the minute would put no bound on that air.

**Cost.** Two bytes in such a commit, a note on each of its holders, and at most one frame in 20 s from a holder whose owner is away. A conditional range of a large repeat or restore fetches the whole body.

**Tests.** `tie_test.go` in `core/replica/custody`, whose `TestAHolderThatHasMissedATieLeavesTheOtherBodysNotice` failed before, and `TestNoRangeContinuesABodyThatOnlyADrawnNumberNames` in `internal/api`.
