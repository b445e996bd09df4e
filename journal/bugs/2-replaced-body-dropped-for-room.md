# 2. One wipe, an undated repeat and 14 MB of other writes erase a saved edit

**Found** by a model that checked the release from outside.

**Showed.** The edit under the repeat was gone before its owner could find the repeat out.

**Cause.** Replaced bodies were dropped for room.

**Fix.** No write takes their room: beyond the limit an undated write is refused instead.

**Tried.** Keeping only an item's last thousand would refuse less, but a client that replays its whole log would lose an edit to one wipe. See [forgotten writes](../forgotten-writes.md#keeping).

**Cost.** A program that sends keys without dates can get `no-room`.

**Test.** `TestAnEditUnderARepeatOutlivesMoreWritesThanThereIsRoomFor`. The story that first showed it passes now.
