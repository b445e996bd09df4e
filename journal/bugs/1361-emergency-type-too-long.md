# 1361. After 13 devices, a phone could neither raise nor cancel its emergency

**Found** by a model testing TAK and the clients from outside, on real processes.

**Showed** as "An urgent item's content type may have up to 124 bytes".

**Cause.** A word's type was filled with names up to 127 bytes, with no room for the mark of an urgent item.

**Fix.** It leaves that room.

**Cost.** At most one name less, of a word that others have replaced.

**Test.** `TestMoreDevicesThanATypeCanNameEditInTurn` in `internal/cot` now has types of every length, and measures them with the mark.
