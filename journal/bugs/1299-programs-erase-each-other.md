# 1299. Of two programs' TAK words across a split, the later erased the other

**Found** by a model testing the clients and TAK from outside, on real processes, in the fix of [1265](1265-programs-tak-edit-is-disputed.md).

**Cause.** The server spared a word that arrived late only if a TAK server had written it.

**Fix.** It spares any.

**Cost.** An item of b5f928ba that first arrives after the upgrade is disputed too, where its time had decided.

**Test.** `TestTwoProgramsWordsAcrossASplitAreDisputed` in `internal/tak`.
