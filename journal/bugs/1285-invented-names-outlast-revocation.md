# 1285. Invented names fill every catalog for good

**The refusals are fixed, but the names stay.** **Found** by a model reading the code (R1.19). It takes a changed program.

**Showed** in the simulator. About 1,300 frames name 65,535 invented owners. After the revocation, a device that owned nothing yet could not save an item, and its status said that the catalog was full.

**Cause.** A new name needs no proof, and none is ever forgotten.

**Fix.** Each revoked key gives the catalog room for 100,000 more items and owners (`store/limits.go`). The finder cannot fill that, since the room comes with the list that shuts it out. Devices that hear each other have the same list, so their catalogs can get level. A start takes back all that its log has, whatever the limits.

**Cost.** Nothing without a revocation: an entry has the same size, and no frame or record changes. After one, a catalog may grow that much further.

**Left.** The names are still listed. A true name whose holders are away looks the same, as [1284](1284-false-news-outlasts-revocation.md) shows, and forgetting it would let an older version be served.
So the bound of 4,000,000 entries, which guards memory, can still be reached for good, as by that many signed deletions. A finder that fills two islands with different names can need more room than one key gives.

| Option | Against |
| --- | --- |
| Lift the bound on owners for all | Tried. The finder fills whatever room there is before the revocation |
| After a revocation, list only names whose signed version is here | Tried. The invented name goes, but so does every true item that the device has not fetched, and `TestLinkCarriesARevocationAndShutsOutItsDevice` fails. Only signed notices would tell them apart |
| A certificate for each new owner, and a quota | The liar fills a real owner's quota instead |
| Room beyond the limit for names that come with their commit | An island that is not full sends its names without one, so the catalogs would never get level |

**Tests.** `TestInventedOwnersKeepOutNoRealOneAfterARevocation`, with `CAIRN_LONG=1`, was marked. `TestARevocationGivesAFullCatalogRoomThatOutlastsAStart` has the bound on items, in the store alone. `TestAnInventedNameIsNotListedAfterARevocation` is marked.
