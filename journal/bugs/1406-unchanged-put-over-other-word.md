# 1406. An unchanged put erases a dispute's other word if that is in the same item (open)

**Found** by a model testing the fix of [1385](1385-put-replaces-unread-word.md) from outside, on real processes. 0f21b032 has it too.

**Shows** when a program puts the shown word again, with no condition, on the device whose `tak/UID` holds the other.

**Cause.** A put replaces its item's last version. The TAK server would take a further item, but a put names its own.

**Fixed** is a second case: a device that held the other word only as a backup, and lacked the body of the shown one, did not know the put for a repeat. A put now replaces nothing new while a program's word of unknown content stands. `TestAPutThatMayRepeatAWordWhichHasNotComeSettlesNoDispute` in `internal/cot` shows that.

**Not tried** for the first case, for lack of time. The API could refuse it, or first store the other word in a further item.

**Test.** `TestAnUnchangedPutOverTheOtherWordsItemSettlesNoDispute` in `internal/tak` is marked.
