# 1284. False news of an absent owner's item outlasts the liar's revocation

**Open.** **Found** by a model reading the journal (R1.18). It takes a changed program.

**Showed** in the simulator. Two minutes after the revocation, a holder still refuses the item as `only-older`. No bytes are lost, and it is served again within a minute of its owner's return.

**Cause.** Notices are unsigned, and only the owner can check a hallmark.

No fix was built. These were weighed on paper:

| Option | Against |
| --- | --- |
| Drop unproven news at a revocation | True news whose holders are away looks the same. The device would serve a version that it knew to be superseded, against promise 4. `TestTrueNewsOfAnAbsentOwnersItemOutlastsARevocation` guards that |
| Drop only the lost device's news | The sender's ID is freely chosen, and sound devices pass the news on |
| A signature in each notice and catalog entry | It would work. Notices grow from about 25 bytes to 90, and it needs a new data format. The catalogs of formats 1 to 4 have none, so their news must still be believed until each owner has signed again |

**Test.** `TestFalseNewsOfAnAbsentOwnersItemEndsWithARevocation`, marked.
