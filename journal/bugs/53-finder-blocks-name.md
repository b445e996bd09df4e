# 53. A finder can block a name, and outlast a revocation

**Found.** A model reading the journal and the history, and trying it.

**Showed.** Three things. A finder who signed the highest version left the replacement no number. A device that is wiped after a revocation trusts the revoked one again. A finder's deletions cannot be undone.

**Cause.** Any key could sign any version. The list of revoked devices is only on the disk. A deletion erases.

**Fix.** For the first, the versions that no clock reaches are cut into 64 tiers, and a key of generation N has certificates for the first N. A commit carries the one for its tier, so ordinary commits are unchanged.

The other two have a part that a device can know. A wiped device took the finder's deletion, got the new key, and brought it to holders that had long had the list. They erased the record.
Now **a version under a key that is known to be revoked outlives no other bytes** (`history.Outlives`). What is under it stays as displaced, on two devices, and readers are told.

**What no device can know.**

| Two histories | The device has, in both | Safe answer |
| --- | --- | --- |
| A device is wiped after a revocation, and meets the finder. Or nobody was revoked, and it meets the owner. | its identity file, an empty disk, and frames under the first key | It must work in the second, so it trusts. What it takes is flagged, and erases nothing where the list is known. |
| A finder deletes a record, and is revoked later. Or its owner deletes it. | the same signed deletion, and no list | It erases, as promised, and flags the deletion once the list comes. |

**Rejected,** on paper. Keeping the list beside the identity file: that is on the same card, or read-only. A new disk that trusts nobody until base has spoken: no wiped device could work in an island.
Keeping deleted bytes for some hours: every real deletion would break its promise, and a revocation can come later still.

**Cost.** A replacement that an earlier release enrolled has only the first tier. A holder that gets the list before a real edit or deletion by the lost device keeps the older version too, until somebody discards it.

**Test.** `TestAReplacementWritesAboveWhateverTheFinderHasSigned` in the stories, which failed before, and `TestEachGenerationSignsOneTierMoreThanTheLast`. `TestWhatAWipedDeviceTakesFromAFinderErasesNothing` fails without the rule, for a deletion and for an edit. `TestADeletionFromBeforeTheRevocationErasesAndIsFlagged` has the other safe answer.
