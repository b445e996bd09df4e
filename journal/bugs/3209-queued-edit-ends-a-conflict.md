# 3209. A second queued edit ended a conflict before anybody was told

**Fixed.** **Found** by a model testing writes from outside, on real processes.

**Showed** on a lone device, where a user who had never read an item queued a text and then mended a slip in it. Readers got that with no conflict, though nobody had seen the text that it displaced.

**Cause.** A write over one of its own run counted as later than all that came before, also if that one had missed the tip.

**Fix** (`writing/base.go`). A write inherits a conflict from those that it follows, unless the owner knew of that when the write was sent. It costs nothing on the air, and nothing else was tried.

**Test.** `TestEditsThatWereQueuedBehindAConflictDoNotEndIt`.
