# 1445. A repeat on a wiped spare stays below a finder's edit

**Found** by a model reading the manual's limits (R1.14).

**Showed** when a write was first sent to a spare, which then lost its disk, while a finder edited the item on the lost device. Readers got the finder's text, as a conflict.

**Cause.** The new disk could not tell that the first try had come after the takeover.

**Fix.** Keys that the Go client or a device makes begin with eight letters of that device's public key, which the listing gives as `key_prefix`. A spare knows its own in a repeat.

**Left.** A key without them still gives that conflict. So do the page's.

**Cost.** One more field, and 90 random bits in a key for 130.

**Test.** `TestARepeatWhoseKeyWasMadeForASpareStaysAboveAFindersLaterWrite` in `internal/lab/stories`.
