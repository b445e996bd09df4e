# 942 to 944. A base took a large body's list for the body

**Fixed.** Links and large bodies were built side by side. All three faults were found by reading how they meet, and shown in stories: a crew saves photos of 400 KB while its van's link of 256 kbit/s is down.

| Bug | Seen | Cause | Rule now |
| --- | --- | --- | --- |
| 942 | The base said "lacks 0 items" with none of 20 photos whole, 4 minutes early. People go by that line before they export the record | It counted lists | It counts what an export would leave out |
| 943 | A new map of 20 KB reached the base only after all 20 older photos, 4 minutes later | A chunk's want had the class of a likely read, above all that a base lacks | Chunks that only complete a base have a class of their own, the last |
| 944 | The van refused its own reads of photos, for lack of room | A base evicts no chunks, and only a working link asked whether it still was one | It asks again once the news may have used up its spare budget |

For 943, telling such chunks by their low worth failed: a new list is worth a whole read. For 944, asking every 10 s would also do, but scans a large base's whole catalog each time.

**Left.** Among themselves, photos come in no useful order, and several at once.

**Tests.** `TestABaseLacksAPhotoUntilItHasEveryChunk`, `TestANewMapReachesTheBaseAheadOfABacklogOfPhotos` and `TestAVanThatIsOutgrownInAnOutageGoesOnReadingPhotos`. Each failed before.
