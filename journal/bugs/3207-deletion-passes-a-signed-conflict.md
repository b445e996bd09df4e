# 3207. `rm` after an unconfirmed `put` erased a colleague's saved text

**Fixed.** **Found** by a model testing writes from outside, on real processes.

**Showed** when a write that had to keep a colleague's text was signed, the crew walked off, and its user took it back with a queued deletion. The colleague's text ended on no disk, unflagged.

**Cause.** A deletion that passes the writes ahead of it keeps the tip if the first of them would have. But a signed write is not judged again, and its verdict was the default, that it replaces the tip.

**Fix** (`writing/turn.go`). For a signed write its commit says whether it descends from the tip. It costs nothing, and nothing else was tried.

**Test.** The case "is signed" of `TestAQueuedDeletionErasesNothingThatTheWriteBeforeItHadToKeep`.
