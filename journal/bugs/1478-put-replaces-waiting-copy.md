# 1478. An unchanged put replaced a disputed TAK word whose copy still waited

**Found** by a model that traced why such a put made a further item at all ([1437](1437-too-many-words-to-name.md)).

**Showed** on a lone device whose `tak/UID` had one word of a dispute. A program queued the other word unchanged, that put was discarded, and it was queued again. After the merge the first word was gone from every map.

**Cause.** The device [sets the first word aside](1406-unchanged-put-over-other-word.md) in a further item, with the same id. `Word.Is` told two such items apart only by their versions, and a queued one has none. So the copy passed for the item that the put goes over, and so for a word that it had seen. The first put had been stamped before the copy was there, and made a further item to name it. A second named it in its own type.

Further items were also judged after the wait for that copy, so they could name words that had come since the put.

**Fix.** `Is` compares the items' names. Copies of an item's last word go with it only if that word need not stay, by the rule that sets it aside (`Outlasts`). Further items are judged by the words that the put found. The condition that had spared a waiting copy is gone.

**Cost.** None.

**Test.** `TestAnUnchangedPutReplacesNoCopyOfTheOtherWordThatStillWaits` in `internal/tak`. None has a word that comes during the wait.
