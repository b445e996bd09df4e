# 234. Read errors during a start set sound bodies aside until the next

**Found** by a model testing the fixes for bad cards on real processes.

**Showed** when a card could read neither its log nor its bodies as the node started: ten own items stayed unknown once it worked again.

**Cause.** A body that the log does not list must be read to learn its name, and was set aside if that failed. Only a start took such a file back, and only a pinned one.

**Fix.** The file stays where it is, and is tried again like any unread body. Once it is read, the catalog and the neighbours learn of it. Until then status names it, an export exits 1, and a handover is not safe.
An own write that was still pending is set aside when it is read, since later writes have not waited for it.

**Cost.** With a sector that stays bad, such a device is never called safe, unless that version is fetched again or superseded.

**Test.** `TestBodiesThatAStartCouldNotNameAreMissedAndThenRegained` in `internal/node`, and `TestABodyThatAStartCanNeitherReadNorFindInTheLogIsTriedAgain` in `internal/store`, which was expected to fail.
