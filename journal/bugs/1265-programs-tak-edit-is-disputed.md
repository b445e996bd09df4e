# 1265. A program's edit or cancellation was disputed

**Found** by a model testing the fix of bug 1103 from outside, on real processes.

**Showed** when a program wrote a later word with only a time in its type, as b5f928ba did. It was a regression.

**Cause.** Such a word replaced none that a TAK server had written.

**Fix.** It replaces the words of an earlier time that its device had: see [1300](1300-programs-word-without-server.md).

**Test.** `TestAProgramsEditReplacesTheEarlierWordsThatItsDeviceHad` in `internal/tak`.
