# 1432. A repeat that fails its guard keeps advising another repeat

**Found** by a model testing `put` from outside.

**Showed** when a colleague had edited the item since an unconfirmed write. Each `put --key` exited 4, and said to repeat it.

**Cause.** The Go client rightly keeps such a write in doubt, but did not say that this is final.

**Fix.** The error has the reason `condition-failed`, and `IsFinal` is true. `put` also lets such a repeat go over what its first try could have.

**Cost.** None.

**Test.** `unseen_key.txtar` in `cmd/cairn`.
