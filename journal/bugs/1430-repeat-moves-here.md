# 1430. The repeat of `--place here` saves a victim where the crew has walked to

**Found** by a model testing the commands from outside, 2 times in 2.

**Showed** when the node was killed before it had signed `record victim --place here`. The repeat with `--key` was saved 550 m away, with the first try's age.

**Cause.** A first try was noted only for follow-ups, and with the word "here".

**Fix.** Any write with `--place here` notes its position before it is sent. The tester's script holds. Another user's repeat of a key that Cairn has made gives no place, and says so.

**Cost.** One small synced file for such a write, which goes once that is saved or queued.

**Test.** `repeat_here.txtar` in `cmd/cairn`.
