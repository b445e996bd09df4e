# 370. A crash forgets a dated first try, and its undated repeat overwrites a correction

**Found** by a model testing the core on real processes.

**Showed** in 6 runs of 6. On a lone owner, send a write with a key and `Cairn-Repeat-After-Ms: 0`. Kill the owner 1.5 s later, start it, rejoin, and save a correction. Repeat the first write with no date. The older text is on top.

**Cause.** Only an undated write's stamp was flushed, as if a dated first try always had dated repeats.

**Fix.** Every new stamp is flushed as it is made, and the refusal of any write with its client's key waits for that.

**Cost.** One more sync for each write, beside its search for a neighbour. On a stalled card such a refusal takes its wait, or 2 s.

**Test.** `TestADatedFirstTryThatWaitedWhenItsOwnerCrashedKeepsItsPlace` in `internal/custody` and `TestAKeyedWriteIsRefusedOnlyOnceTheDiskHasNotedIt` in `internal/api` failed before the fix.
The second used to demand that a dated write's refusal wait for no sync. The case holds on real processes, also after a 409.
