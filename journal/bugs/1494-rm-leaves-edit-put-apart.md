# 1494. `rm` left an edit that had been put on two devices while apart

**Found** by a model testing the clients from outside, on real processes.

**Showed** when a program put an event at one gateway, and the same edit at both across a split. After the merge, `rm` at the first left it on the map and the phones.

**Cause.** A deletion knew a copy at another device only by its id. That depends on the words which a put names, and those differed.

**Fix.** The deletion of a program's word also has the code of its content, and its time (`cot.TypeOfRemoved`). A copy is known by those.

**Its first form** also hid the event if it was put at another device after the `rm`. Another tester found it, and that a first event had always fared so. Such a put now names the deletion, and stands.

**Open.** An event is put on two devices, removed, and put again on one. An `rm` at the other then removes only its own earlier copy, and the event stands. It did so before this fix too. The deletion could name the new word, but a later put can get that same id, and would be hidden. Ids that differ each time are left to try. `TestRemovingAnEarlierCopyOfAnEventThatWasPutAgainTakesItAway` is marked.

**Cost.** The deletion's type is not the put's. If the put names so many words that this has no room, it keeps the put's, and the copy takes an `rm` of its own.

**Test.** `TestRemovingAnEditThatWasPutOnTwoDevicesApartTakesItAway` and the two after it, in `internal/tak`.

**Closed** by [named words](../tak-named-words.md). An `rm` after which the event would stand as before is refused, and names the item and its device. `TestRemovingAnEarlierCopyOfAnEventThatWasPutAgainIsRefused` has taken the marked test's place.
