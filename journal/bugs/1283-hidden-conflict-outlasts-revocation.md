# 1283. A finder hid a conflict for good

**Fixed**, with [1344](1344-revocation-invents-conflict.md). **Found** by a model reading the code (R1.20).

**Showed** in custody's tests and in the simulator. A plain discard on the lost device stopped all readers being told of another owner's displaced version, and ended its repairs. A forged notice called it settled or cleared. Revoking changed nothing.

**Cause.** Notices are unsigned, their states only rise, and a device did not know which it had only heard.

**Fix.** It notes that, and drops such states when it gets a new list. Holders then tell of their bodies again, and a device that has itself settled or discarded one says so again. Each page of notices counts the revoked keys in its unused token, so a link brings none back from before.

**Second fix.** A hidden conflict was still told of again only once word came from one of its holders. A device now goes back to the conflict that it knew, unless a device that is not revoked has signed the discard. That signature is passed on and asked for like [a settling's](1344-revocation-invents-conflict.md), in the same messages, which 68afbae6 passes over.

**Not chosen, on paper.** To believe no unsigned discard at all would flag every version that a device of 68afbae6 discards, for good. Nor would it stop a finder, who can sign until the revocation.

**Left.** Until the revocation a finder can hide a conflict, as any device may. One that a changed program has called cleared, or that a device first heard of as hidden, is told of again only once word comes from a holder or from a device that knew it. False word *of* a displaced version stays until somebody discards it. What b5f928ba noted as settled or cleared counts as the device's own knowledge.

**Cost.** About 200 bytes for each discard, in a note and each time that it is passed on. After a revocation, an ended conflict is flagged again where the device that ended it is away, or has lost its disk. If that was the lost device, it takes a write by the spare, or a discard. Frames are no longer, and b5f928ba passes over the new notes.

**Tests.** `TestAHiddenConflictIsToldAgainAfterARevocation` and the story `TestAFindersDiscardOfAnothersVersionEndsWithTheRevocationAtBothSites` fail without the fix. `TestAConflictThatASoundDeviceEndedStaysEndedAfterARevocation` has the other side. The first case of `TestARevocationUndoesOnlyTheDiscardsThatNoSoundDeviceHasSigned` fails without the second fix.
