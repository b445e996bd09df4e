# 1701. After a lost disk, a TAK word hides one that its writer had never been sent

**Found** by a model in [the outside check of named writes](../outside-check-of-named-writes.md), on real processes. **Fixed in part.**

**Showed** when a device lost its disk, and another phone spoke there before the merge. Its word took the item `tak/UID`, and the old one was displaced. A cancelled emergency left the page's banner. Phones were told only that the word "may not be the latest", and only of a conflict: not after a second word, a removal, or in a dispute.

**Fix.** Every displaced version of any of an event's items gets a chat message, until it is discarded. The item is not `ended`, and its feature is disputed.

**What is left.** Phones get the new word, even if that is a cancellation and the displaced one an emergency. To show both needs the displaced body, which only its two holders have, and which nothing fetches. They could each save it as a further item, but need not run a TAK server. The rule for disputes does not help yet: it goes by each word's type, and other devices know only a displaced version's number.

**Tests.** `TestClientsAreToldOfAWordThatALostDiskHasWrittenOver`. What is left has `TestAnEmergencyThatALostDiskHasWrittenOverStands`, which is marked as expected to fail.

## A second try, which was not taken

**Names cannot end it.** Released programs read and `rm` a first word as `tak/UID`, and three of the TAK reproductions do so for a client without a report. A device with a new disk cannot tell that it is not the first, so both of its lives choose that name. Naming items only for clients that have reported themselves leaves the bug for feeds, puts and earlier items. Writing each word twice costs twice the air.

**Its holders can save it.** [The patch](1701-rescue.patch) has each holder of a displaced word save it as a further item of its own, with the same id. That runs beside the API, so it needs no TAK server and no fetch. The marked test passed with it, and so did the long tests of `tak`, `cot`, `api` and `board`, and all 17 TAK reproductions.

**Why it was left out.** Its own tests were not steady when seven processes repeated them on two cores. One process passed, four failed, and two had not ended after 17 minutes, for no known reason.

| Seen | State |
| --- | --- |
| The `rm` of a holder's copy was refused, in three processes | The copy's write was still in the outbox, and the test sends no `queue=ok` |
| The map drew only the new word once, just after phones had both | Not traced |
| A holder that has only a guessed age makes a copy that outlives a cancellation by the emergency's own phone | The patch replaces copies together. The emergency is still back until a copy with a measured age comes |
| A `cairn put` over an item that its user has never read displaces a word too, and so raises a dispute | A change for users |
| A version that is displaced only until a proof of descent turns up would be saved too, and stay | Found by reading |
