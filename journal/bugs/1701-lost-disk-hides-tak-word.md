# 1701. After a lost disk, a TAK word hides one that its writer had never been sent

**Found** by a model in [the outside check of named writes](../outside-check-of-named-writes.md), on real processes. **Fixed in part.**

**Showed** when a device lost its disk, and another phone spoke there before the merge. Its word took the item `tak/UID`, and the old one was displaced. A cancelled emergency left the page's banner. Phones were told only that the word "may not be the latest", and only of a conflict: not after a second word, a removal, or in a dispute.

**Fix.** Every displaced version of any of an event's items gets a chat message, until it is discarded. The item is not `ended`, and its feature is disputed.

**What is left.** Phones get the new word, even if that is a cancellation and the displaced one an emergency. To show both needs the displaced body, which only its two holders have, and which nothing fetches. They could each save it as a further item, but need not run a TAK server. The rule for disputes does not help yet: it goes by each word's type, and other devices know only a displaced version's number.

**Tests.** `TestClientsAreToldOfAWordThatALostDiskHasWrittenOver`. What is left has `TestAnEmergencyThatALostDiskHasWrittenOverStands`, which is marked as expected to fail.
