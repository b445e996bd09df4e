# 53. A finder can block a name, and outlast a revocation

**Found.** A model reading the journal and the history, and trying it.

**Showed.** Three things. A finder who signed the highest version left the replacement no number. A device that is wiped after a revocation trusts the revoked one again. A finder's deletions cannot be undone.

**Cause.** Any key could sign any version. The list of revoked devices is only on the disk. A deletion erases.

**Fix.** The first is fixed. The versions that no clock reaches are cut into 64 tiers, and a key of generation N has certificates for the first N. A commit carries the one for its tier, so ordinary commits are unchanged.

The other two are open. A wiped device has only its identity file, which it cannot write and which is older than the revocation, so it cannot differ from one that has never heard. Until the revocation, a finder's deletion is the owner's own, and that is promised to erase.

**Cost.** A replacement that an earlier release enrolled has only the first tier.

**Test.** `TestAReplacementWritesAboveWhateverTheFinderHasSigned` in the stories, which failed before, and `TestEachGenerationSignsOneTierMoreThanTheLast`. `TestADeviceThatLosesItsDiskStillShutsTheFinderOut` and `TestAFindersDeletionLeavesTheBytesForTheReplacement` are expected to fail.
