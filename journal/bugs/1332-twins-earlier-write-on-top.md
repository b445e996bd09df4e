# 1332. A twin's earlier write erases a later one

**Fixed.** **Found** by the wide search, as `conflict-untold` on seed 53008800, and again by `--order` seed 62015098.

**Showed** when a spare started under a running owner's name, and queued a write. The owner saved another that was sent 1.6 s later. The spare then saved its own over that one, which was erased, and readers were told of no conflict.

**Cause.** A version that seemed to be from the first 2 s of a run was taken to be from before it, since an age may be so far out. That made an error's bound pass for proof.

**Fix.** A new write replaces another disk's version only if that had been written by the time it was sent, at the latest. Otherwise both are kept, as a conflict.

**Cost.** An owner that has lost its disk, and takes a write in the first 2 s of its start, now gets a conflict if the last version's age is too unsure to put it before that write.

**Test.** `TestAWriteThatATwinQueuesAsItStartsErasesNoLaterOne` in the stories. One row of `TestANewWriteErasesNoTwinsVersionThatSeemsLater` had demanded the erasure, and now demands the conflict.
