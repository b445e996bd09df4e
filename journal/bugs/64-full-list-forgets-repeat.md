# 64. After 66,000 writes an undated repeat stays above a newer edit

**Found** by a model reading the journal and the history.

**Showed** in a simulated trial.

**Cause.** A full list dropped its oldest entries, and still passed for whole.

**Fix.** Dropping an entry that is less than a day old is noted for its item (`custody/cuts.go`). Undated writes of that item wait until the day is over.

**Cost.** A device that lists over 65,536 writes a day refuses bare keys for the items that it has cut.

**Test.** `TestAListThatHasLostAWriteToItsLimitTakesNoUndatedOneForADay` in `internal/custody`, which fails with the fix taken out.
