# 1265. A program's edit or cancellation was disputed

**Found** by a model testing the fix of bug 1103 from outside, on real processes.

**Showed** when a program wrote a later word with only a time in its type, as b5f928ba did. It was a regression.

**Cause.** Such a word replaced none that a TAK server had written.

**Fix.** It replaces all words of an earlier time. If one of those reaches its device only afterwards, the TAK server there stores it again with the names of the others, so that this one is disputed.

**Cost.** On a device without `--tak`, a program's word goes by its time alone, also across a split, as in b5f928ba.

**Test.** `TestAProgramsEditReplacesTheEarlierWordsThatItsDeviceHad` in `internal/tak`.
