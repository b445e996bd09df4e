# 374. After a pause, a dated write over HTTP/2 is refused below an earlier one

**Found** by a model testing the fixes on real processes. The fix of bug 360 caused it.

**Showed** when two dated writes, 4 s apart, waited out a pause. The later got 429, and its dated repeat `order-unknown`.

**Cause.** Its stamp spanned the whole pause, and a date could only move a stamp back.

**Fix.** A date that lies within such a stamp becomes its start. It costs nothing.

**Test.** `TestADateNarrowsThePlaceOfAWriteThatWasLostInAPause` in `internal/custody` failed before the fix. The case holds on real processes.
