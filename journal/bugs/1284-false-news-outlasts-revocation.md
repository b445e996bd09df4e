# 1284. False news of an absent owner's item outlasts the liar's revocation

**Open. It has no fix that leaves news as short as it is.** **Found** by a model reading the journal (R1.18). It takes a changed program.

**Showed** in the simulator. Two minutes after the revocation, a holder still refuses the item as `only-older`. No bytes are lost, and it is served again within a minute of its owner's return.

**Cause.** Notices are unsigned, and only the owner can check a hallmark.

**Two histories.** A reader holds version 1, and a neighbour tells it of version 2. A minute later all others have left, and the neighbour is revoked.

1. The neighbour made that up. Version 1 should be served.
2. It passed on true news. Promise 4 forbids serving version 1.

The reader's frames differ only in the hallmark, which is random to all but the owner. Nobody in reach has the commit in either, so a call for proof gets the same silence. Refusing is the safe answer, and `older=ok` is the marked one.

| Option | Against |
| --- | --- |
| Ask for proof after a revocation, and drop what has none | Built as a trial: a device served what it held unless a neighbour had the higher version. That ends the bug, and serves a superseded version in the second history |
| Drop only the lost device's news | That is the second history too. And the sender's ID is freely chosen |
| Have the revocation disclose the hallmarks' keys | On paper. It is free on the air, but whoever can check a hallmark can make one, so it works only against an incident's first finder. It needs new identity files, and a catalog that can go down |
| A signature in each notice and catalog entry | It would work for what is written from then on, and must be sent before any revocation. A notice would grow from about 30 bytes to over 90 in every incident, which we have ruled out. With that padding, a read in `TestANewDeviceAnswersReadsWhileItsCatalogComes` was refused on one seed. Stored catalogs have no signatures, so a liar could still pass its news off as theirs |

**Tests.** `TestFalseNewsOfAnAbsentOwnersItemEndsWithARevocation` is the first history, and is marked. `TestTrueNewsThatOnlyTheRevokedDeviceHasToldOutlastsARevocation` is the second.
