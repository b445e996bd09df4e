# 1284. False news of an absent owner's item outlasts the liar's revocation

**Open.** **Found** by a model reading the journal (R1.18). It takes a changed program.

**Showed** in the simulator. Two minutes after the revocation, a holder still refuses the item as `only-older`. No bytes are lost, and it is served again within a minute of its owner's return.

**Cause.** Notices are unsigned, and only the owner can check a hallmark.

No option has given a fix:

| Option | Against |
| --- | --- |
| Drop unproven news at a revocation | Built as a trial: after one, a device served what it held unless a neighbour had the higher version. That ends the bug. But true news whose holders are away looks the same, and it served a version that it knew to be superseded, against promise 4. `TestTrueNewsOfAnAbsentOwnersItemOutlastsARevocation` failed |
| Drop only the lost device's news | On paper. The sender's ID is freely chosen, and sound devices pass the news on |
| A signature in each notice and catalog entry | It would work, and **is the one left to try**. Only its size was tried, as 64 bytes of padding: on one seed, a read in `TestANewDeviceAnswersReadsWhileItsCatalogComes` was then refused, and eight other stories of news passed. It needs a new data format. The catalogs of formats 1 to 4 have none, so their news must still be believed until each owner has signed again |

**Test.** `TestFalseNewsOfAnAbsentOwnersItemEndsWithARevocation`, marked.
