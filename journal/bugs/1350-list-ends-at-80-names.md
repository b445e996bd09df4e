# 1350. The list of revoked devices ended at 80 names

**Fixed.** **Found** by a model reading the manual (R3.15).

**Showed** in the list's own test: `revoke` refused the 81st name of 10 bytes. An incident has 640 devices or more, and the manual says to revoke the broken ones too.

**Cause.** The signed list had to fit one frame.

**Fix.** An offer of a longer list has its first part, and those who lack the list ask for the rest, four parts at a time (`revoke/parts.go`). Only the whole is believed. It now ends at one packet of a link, or 3,745 such names. A short list travels as before, and no file changes its form.

| Tried | Result |
| --- | --- |
| All parts in each offer, and offers that much rarer | 640 names crossed, but 3,700 did not within a minute on any of 8 seeds |

Seconds until 15 devices have the key, in the simulator, over 20 seeds:

| Names | 81 | 641 | 3,701 |
| --- | --- | --- | --- |
| Seconds | 0.4 to 1.8 | 0.8 to 3.2 | 2.4 to 4.6 |

**Cost.** Earlier builds take no list of over 80 names by radio, and cannot read an identity file that has one of about 700. It stalled slow links, which became [1389](1389-long-list-stalls-link.md). A finder who keeps sending false parts can hold up a long list within earshot, as by jamming.

**Tests.** `TestAListOfManyFramesReachesTheCrewAndOutlastsARestart` and `TestTheLongestListCrossesALink`. `TestAFullListIsRefusedAndKept` has the new bound.
