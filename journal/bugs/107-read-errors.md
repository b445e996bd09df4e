# 107. Two seconds of read errors set sound bodies aside for good

**Found** by a model testing real processes from outside, on a card whose sectors failed for a while.

**Showed** as a lone device that served and exported none of its ten items once the card worked again.

**Cause.** One I/O error counted as damage, and the file was renamed.

**Fix.** A body that cannot be read, or whose file is missing, still counts as lost at once, so that other devices make up for it. But its file stays, and is tried again
every 2 s, and later at least once a minute (`store/unread.go`). It is set aside only when its bytes are wrong, when it has been fetched again, or before a higher version is served.
A start also takes back a pinned body that was set aside, if it is sound and still lacking.

**Cost.** A body that is regained is taken to have no second holder until a neighbour says that it has it. One that a start can neither read nor find in the log waits for the next start.

**Test.** `TestBodiesThatFailedToReadAreHeldAgainOnceTheCardWorks` and `TestAStartTakesBackASoundBodyThatWasSetAside` in `internal/store`, which failed before.
`TestAnUnreadBodyNeverComesBackBelowAVersionThatWasServed` guards what the fix could break.
