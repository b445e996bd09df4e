# 1701. After a lost disk, a TAK word hides one that its writer had never been sent

**Found** by a model in [the outside check of named writes](../outside-check-of-named-writes.md), on real processes. **Fixed.**

**Showed** when a device lost its disk, and another phone spoke there before the merge. Its word took the item `tak/UID`, and the old one was displaced. A cancelled emergency left the page's banner. Phones were told only that the word "may not be the latest", and only of a conflict: not after a second word, a removal, or in a dispute.

**Fix.** Each holder of a displaced word saves it as a further item of its own, with the same id (`api/event_displaced.go`). It is then one side of an ordinary dispute. That runs beside the API, so it needs no TAK server and no fetch. Every displaced version also gets a chat message until it is discarded, which covers the time in which its holders are out of reach.

**Not chosen.** Names cannot end it. Released programs read and `rm` a first word as `tak/UID`, and a device with a new disk cannot tell that it is not the first, so both of its lives choose that name. Naming items only for clients that have reported themselves leaves the bug for feeds, puts and earlier items. Writing each word twice costs twice the air.

**Cost.** All are needless disputes, and none hides a word.

- A `cairn put` over an event that its user has never read displaces a word too.
- A holder that has only a guessed age makes a copy that outlives a cancellation by the emergency's own phone, until a copy with a measured age comes.
- A version that is displaced only until a late proof of descent turns up is saved too, and stays until it is edited.

**Why it was left out at first.** Its tests were unsteady when seven processes repeated them on two cores. Three of the four causes were bugs in the product.

| Seen | Cause |
| --- | --- |
| A process never ended | A read waited for ever on a device that had stopped: [1791](1791-request-waits-for-stopped-device.md). The guess that it was bug 1771 was wrong |
| The map drew only the new word, once | Probably [1790](1790-map-lacks-marker-edited-meanwhile.md), as the second holder's copy came. That was found by reading, and the failure itself did not recur |
| A cancelled emergency came back as a dispute, in 19 repeats on a very busy machine | The store doubts the age of every earlier version that is as old as a guessed one. If the wiped device's copy came first, the other holder took its own measured age for a guess too. It now goes by what it knows of that body |
| The `rm` of a holder's copy was refused | The test's fault: a write is listed before it has left the outbox. It now waits for both |

**Tests.** `TestAnEmergencyThatALostDiskHasWrittenOverStands`, `TestClientsAreToldOfAWordThatALostDiskHasWrittenOver`, and `rescue_test.go` in `tak` and `cot`.
