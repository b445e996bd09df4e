# 370. A crash forgets a dated first try, and its undated repeat overwrites a correction

**Found** by a model testing the core on real processes.

**Showed** in 6 runs of 6. On a lone owner, send a write with a key and `Cairn-Repeat-After-Ms: 0`. Kill the owner 1.5 s later, start it, rejoin, and save a correction. Repeat the first write with no date. The older text is on top.

**Cause.** `begin` in `custody/write.go` and `AwaitsNote` flush only the stamp of an undated write. Both assume that a dated first try has dated repeats.

**Fix.** **Open**, and none was tried. Every keyed write's stamp could be flushed, at the cost of a sync.

**Test.** `TestADatedFirstTryThatWaitedWhenItsOwnerCrashedKeepsItsPlace` in `internal/custody` is expected to fail.
