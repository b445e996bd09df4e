# 3060. TAK clients got only what a keep had brought

**Fixed.** **Found** by a model testing TAK from outside, with `tak_deaf_after_refused_keep` and `tak_old_chat_keeps_new_out`. With the keep refused, or the budget full of old chat, a phone got no new chat or marker.

**Cause.** The server read only bodies that the catalog listed as held. Nothing told of a marker that had never come.

**Fix.** While it has clients, the server reads what they lack (`apps/tak/fetch.go`). A read needs no room. Emergencies go first, and then the newest. A marker that stays away is told of as missing chat is. Both scripts' phones now get everything, with no notice.

**Cost.** A body comes up to a second later than by a keep. While bodies are out of reach, each is tried once, and then two are tried a second at most, each at most every 30 s in the end. That is so for the markers of each server, and for the chat of each client. A device with no room fetches a log again for each client that connects.

**Tests.** `TestAClientGetsChatAndMarkersThatNoKeepBrings` and `TestAClientIsToldOfAMarkerThatIsOutOfReach`. A first form of the former only refused the keeps, and passed without the fix, since the cache fetched the bodies by itself.
