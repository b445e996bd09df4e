# 67. Needless `catching-up` in a crowd, and false `channel-busy` after a start

**Found** by a model that read the journal. It was not run.

**Showed**, by [that record](../doubt.md), as a few seconds of doubt among 400 devices in range, while the slowest notice took 30 s.

**Cause.** Not known.

**Fix.** Not tried.

**Test.** None yet: it has not been reproduced.
