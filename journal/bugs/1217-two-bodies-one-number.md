# 1217. Two bodies under one number are not flagged until their owner meets both

**Open, and not yet tried.**

**Found** by a model reading the manual's limits.

**Shows** in the test below, which makes the tie by hand. Real disks draw one with [a small chance](../../docs/limits.md#order). Readers then get either body with no flag, and by the code `If-Range` at two devices would blend them.

**Cause.** News, catalogs and the `ETag` name a version by its number alone, and only the owner compares lines.

| Option | What it takes |
| --- | --- |
| Put the digest in the `ETag` | It ends the blend, and breaks programs that read the `ETag` as the version, as the manual lets them. |
| Have holders notice it | Some bits of the line in every notice and in the catalog's digest. |

**Test.** `TestHoldersThatMeetTellOfTwoBodiesUnderOneNumber` in `internal/custody`, marked as expected to fail.
