# 1299. Of two programs' TAK words across a split, the later erased the other

**Found** by a model testing the clients and TAK from outside, on real processes, in the fix of [1265](1265-programs-tak-edit-is-disputed.md).

**Cause.** The server spared a word that arrived late only if a TAK server had written it.

**Fix.** That of [1300](1300-programs-word-without-server.md).

**Failed.** Sparing any word that arrived late. An emergency that b5f928ba had stored and cancelled came back if it first reached the cancelling device after the upgrade. A model reading that fix gave the lead, and the second test below shows it at 0f21b032.

**Test.** `TestTwoProgramsWordsAcrossASplitAreDisputed` and `TestItemsOfTheLastReleaseKeepTheirMeaning` in `internal/tak`.
