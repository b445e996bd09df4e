# 1285. Invented names fill every catalog for good

**Open.** **Found** by a model reading the code (R1.19). It takes a changed program.

**Showed** in the simulator. About 1,300 frames name 65,535 invented owners. After the revocation, a device that owned nothing yet cannot save an item, and its status says that the catalog is full.

**Cause.** A new name needs no proof, and none is ever forgotten.

One trial lifted the bound on owners, and the marked test then passed. It is not in, since it only moves the bar: by the code, 10,000 frames of invented names reach the bound on items instead. A story of that had not ended after 280 s. These were weighed on paper:

| Option | Against |
| --- | --- |
| Forget unproven names at a revocation | It forgets true ones too, whose older versions could then be served, as in [1284](1284-false-news-outlasts-revocation.md) |
| A certificate for each new owner, and a quota | The liar fills a real owner's quota instead |
| Room beyond the limit for names that come with their commit | An island that is not full sends its names without one, so the catalogs would never get level |

Signed notices would end both bugs.

**Test.** `TestInventedOwnersKeepOutNoRealOneAfterARevocation`, marked, with `CAIRN_LONG=1`.
