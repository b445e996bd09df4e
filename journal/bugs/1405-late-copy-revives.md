# 1405. An event that was put at a second device after its cancellation came back

**Found** by a model testing the fix of [1385](1385-put-replaces-unread-word.md) from outside, on real processes. 0f21b032 has it too.

**Cause.** The copy named the first, and so had an id that the cancellation did not name.

**Fix.** An event with the content and time of any word that the device has is that word, unless it goes over an own word that still stands.

**Cost.** None.

**Test.** `TestALateCopyOfAPutEventStaysReplaced` in `internal/tak`.
