# 1424. A repeat gets `order-unknown` where `superseded` is provable

**Found** by a model reading the black box's excuses.

**Showed** under two undated edits, of which the second names the first one's version. Both answers refuse the write.

**Cause.** Only the tip's own ticket was compared with the repeat's.

**Fix.** An undated edit is also later than any write that the disk had met before that edit's base.

**Cost.** None.

**Test.** `TestARepeatIsSupersededOnceAnUndatedEditNamesALaterVersion` in `internal/custody`.
