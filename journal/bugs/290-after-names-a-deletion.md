# 290. A write whose `Cairn-After` names a deletion is refused

**Found** by a model testing the core from outside. It is the same as bug 276, whose file has the cause, the fix and the test.
