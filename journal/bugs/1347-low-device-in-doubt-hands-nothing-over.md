# 1347. A low device in doubt handed nothing over

**Fixed.** **Found** by a model reading the code, as a lead.

**Showed** in a story. A backup stood beside news that could not cross, so it doubted all of that owner's items. Its battery ran low, and a minute later the charged device next to it had none of them. The owner was dead.

**Cause.** Doubt held back every version that had a partner, whether or not the two would last ([49](49-doubt-sends-backup.md) made that rule). A device that was not yet level also began only repairs.

**Fix.** A version goes despite doubt if a low battery or a stop is about to leave it with fewer than two holders (`holding/withhold.go`). After a start it waits for the news no longer than a repair does.

| Tried | Result |
| --- | --- |
| The same for a partner that has only fallen silent | It sent an outdated version to a reader, in `TestABackupInDoubtIsNotSentToAReaderThatAsksForIt`. So a version with a partner is now on offer only while it is being placed |

**Cost.** A low or stopping device in doubt may send an outdated version to a new holder, as a last copy already could. Neither serves it, since [1388](1388-taker-serves-doubted-version.md). `cairn handover` still waits for the news.

**Test.** `TestALowDeviceInDoubtHandsOverWhatMayBeTheLastCopy` failed before, in both cases.
