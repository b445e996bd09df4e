# 234. Read errors during a start set sound bodies aside until the next

**Found** by a model testing the fixes for bad cards on real processes.

**Showed** when a card could read neither its log nor its bodies as the node started: ten own items stayed unknown once it worked again.

**Cause.** A body that the log does not list must be read to learn its name, and is set aside if that fails. Only a start takes such a file back, and only a pinned one.

**Fix.** **Open**, for lack of time. A restart brings the pinned bodies back.

**Test.** `TestABodyThatAStartCanNeitherReadNorFindInTheLogIsTriedAgain` in `internal/store` is expected to fail.
