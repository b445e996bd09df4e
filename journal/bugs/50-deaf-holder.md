# 50. Beside a holder that hears nothing, an old copy is served for ever

**Found** by a model reading the journal, and shown in the simulator.

**Showed** as old text for all five minutes that were watched.

**Cause.** Nobody can ask such a holder, and its link casts doubt only on its own items, or one broken radio would stop an island.

**Fix.** A device that hears nobody recites the versions that it holds, newest first (`news/recite.go`). It cannot answer a challenge, so its frames may be a recording.
Its neighbours take the newer versions from them, and mark those ages as lower bounds until a measured one comes.

**Cost.** A lone device uses up to a twentieth of the channel for this: about 25 bytes an item every 4 s.

**Left.** A holder that hears some devices, but none of the reader's island, does not recite: [bug 1322](1322-holder-hears-only-others.md).

**Test.** `TestAHolderThatHearsNothingStillRetiresOldCopies` in the stories. Its three cases failed before, and pass on 100 seeds.
