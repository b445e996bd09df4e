# 1380. The Go client cuts an upload that its device is slow to read

**Fixed.** **Found** by a model reading the fix of [257](257-late-first-try.md).

**Showed** in the test below: a write of 8 MB from another machine ended as unconfirmed when the device read nothing for 5 s. Later reads on a write's connection had the same limit.

**Cause.** The client lets the system resend a try for only 2 s. Linux counts a closed window against that too, and the setting stayed on the pooled connection.

**Fix.** An answer lifts the limit. A large body has none if its try says when it looked at the tip ([1214](1214-held-up-first-try-erases-correction.md)).

**Cost.** A large write that a dead link holds up past a correction can now arrive, and is saved as a conflict.

**Test.** `TestTheLimitOnResendingCutsNeitherAStalledUploadNorALaterRequest` in `client`.
