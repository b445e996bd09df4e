# 2003. A test took a line of progress for a warning

**Fixed, in the test.** **Found** by chance failures of `board_queued_own.txtar` under the race detector. With 30 copies on one core, 26 failed.

**Cause.** It wanted nothing on stderr after three saves. A save that takes over 0.7 s rightly shows its progress there.

**Fix.** `no-warning` allows that one line, and nothing else.
