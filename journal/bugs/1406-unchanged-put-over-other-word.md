# 1406. An unchanged put erased a dispute's other word if that was in the same item

**Found** by a model testing the fix of [1385](1385-put-replaces-unread-word.md) from outside, on real processes. 0f21b032 has it too.

**Showed** when a program put the shown word again on the device whose `tak/UID` held the other.

**Cause.** A put replaces its item's last version. The TAK server would take a further item, but a put names its own.

**Fix.** The device first stores the other word in a further item (`api/event_aside.go`). It keeps its id, age and place there, so whatever has replaced it beyond a split still does. The put waits for that write, in the outbox too, and fails with it.

In a second case, a device held the other word only as a backup, lacked the body of the shown one, and so did not know the put for a repeat. A put now replaces nothing new while a program's word of unknown content stands.

**Its first form** did so for a put that then failed its condition, and `rm` left that copy. Another tester found it. A condition that is sure to fail now sets nothing aside, and `rm` covers a word's further items. A put that fails in another way can still leave the copy, which changes nothing that is shown.

**Not chosen.** Refusing the put: a feed that worked with b5f928ba would stop.

**Cost.** A further item, and a second write within the put's wait. A program that edits its own word, beside another program's whose body has not come, replaces its own unless it sends an exact copy of that one. Otherwise each edit would take an item.

**Test.** `TestAnUnchangedPutOverTheOtherWordsItemSettlesNoDispute` and the two after it, and `TestAPutThatFailsItsConditionSetsNothingAside`, in `internal/tak`. `TestAPutThatMayRepeatAWordWhichHasNotComeSettlesNoDispute` in `internal/cot`.
