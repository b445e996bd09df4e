# 2342. Other sites' new markers stopped coming once there were over 4,096

**Fixed.** **Found** by [an outside check](../outside-check-of-returns-and-bases.md), on real processes.

**Showed** at a site with a home name, once another site had 4,200 items under `tak/`. A new marker there, "do not enter", never reached this site's clients, and they were told nothing. Edits and deletions of the markers that they had still came, so the map looked alive. The board, the map, keeps, watches and listings ask in the same way.

**Cause.** A base sent none of a selection of over 4,096 items. A listing said so, but the TAK server and `cairn watch` took no notice of that.

**Fix.** The base answers such a question with an instalment: the newest 64 versions that it has not sent to that site, at most once in 10 s for each selection. So what is new comes first, and the old follow while somebody asks. No frame has changed, and a selection within the limit is answered as before.

- A look at all kinds of item that is cut off also asks for markers and for records, so that those do not wait behind the rest.
- For a minute after news has waited 2 s on a site's link, an instalment has 8. A first rule sent none then, which could have starved a link that often stalls.
- The answer `too-many` holds for 30 s. A listing that was polled every 11 s used to say `unreached` at times.
- The listing stays `too-many`. The TAK server keeps a chat message for all clients meanwhile, and `cairn watch` prints the listing's warning as it begins.

Sending only the newest 4,096 was rejected on paper. It floods them all at once, and never brings an old marker that still holds, or one that a courier has brought late.

**Measured.** On real processes with 4,200 far markers, the new one reached the phone after 14 s, and a watch and the map had it too. Before, none had it after 160 s.
The base takes about 18 ms to pick an instalment from 100,000 items. News goes ahead of bodies on a link, so instalments cost far reads on the slowest. These are of 29 reads in 200 s, in one simulated run each. All 29 are served where nobody asks.

| Far reads served | 9,600 bit/s, one selection | Three | 64,000 bit/s, one | Three |
| --- | --- | --- | --- | --- |
| 128 notices, or none while news has waited 4 s | 12 | 6 | 29 | 27 |
| 128, or 16 on a slow link | 24 | 18 | 29 | 28 |
| **64, or 8** | 26 | 22 | 29 | 29 |

With three selections at 9,600 bit/s, seeds 1 to 6 of the story missed 4 to 9 of 24 reads, and seed 1 missed all 24 without the rule for slow links.

**Later.** Where a selection changed faster than its instalments for good, some versions never came. A quarter of each instalment now goes round the lacking items in the catalog's order, so the newest get 48 places, or 6. `TestAVersionAmongTooManyComesThoughNewerOnesNeverEnd` failed before. Giving that quarter to the oldest was rejected on paper: an item that is edited now and then may never be the oldest or the newest.

**Left.**
- A selection gets 3 to 6 notices a second, and as many successors at most, and says `too-many` meanwhile. A version that newer ones keep out waits for its turn, which comes once in 45 to 90 minutes among 4,200 that are all lacking, or eight times that on a slow link.
- A watch or keep of everything costs its site that much news for as long as it runs, and the site's catalog grows by those names. The cost in miss was not measured. From the rig's 17 points at 90 notices a second, it is 1 or 2 for each selection.
- The flag stays when all have come. A watch that is already running, or one over HTTP, is not told that it is cut off.
- After a base restarts, it sends the old ones again.

**Tests.** `TestWhatIsNewAmongTooManyComesFirstAndTheListingStillSaysSo`, `TestTooManyComeAtABoundedPaceAndNoneIsPassedOver`, `TestInstalmentsLeaveMostOfASlowLinkToTheReads`, `TestALookAtTooManyOfAllKindsAlsoAsksForMarkersAndRecords` and `TestClientsAreToldWhileOtherSitesHaveTooManyMarkers`. They replace `TestAListingOfTooManyBringsNone`, which asserted the fault.
