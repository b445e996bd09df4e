# 1240. The new `put` and `rm` have no guard against a node of the last release

**Found** by a model testing the fix of [1024](1024-two-puts-at-once.md), which had caused it.

**Showed** with a newer program beside a node that had not been restarted: a colleague's edit was erased, with exit 0.

**Cause.** The condition was a header, which that node ignores.

**Fix.** It is in the query, so that node answers 400. The command says why.

**Cost.** Against such a node, a user who has read or written an item needs `--overwrite`, or the older command.

**Test.** `TestWhatWasSeenGoesInTheQuery` in `client`.
