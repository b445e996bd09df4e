# 1238. Removing a TAK edit on a device without `--tak` brings back another device's older word

Fixed where any TAK server that has seen the edit runs. Open where none does.

**Found** by the model that fixed bug 1107, by reading its fix.

**Shows** when one device has edited another's marker, and `cairn rm tak/UID` then removes that edit while its device runs without `--tak`. The map has the first marker again, and so have the clients of a device that starts later. With `--tak` it is back only until the owner's deletion has arrived.

**Cause.** What a word has replaced is in its item's type, and a deleted item has none. Only the owner's TAK server stores a deletion in its place.

**Fix.** Any server that has seen the edit stores that deletion after 3 to 5 s, unless the owner's has come. The older word is on the map until then.

**Left.** A server that starts later sees only a deleted item. Ages cannot say what it had replaced: the removal of a replaced word is also younger than the word that stands. A deletion that keeps its type would need a change to the core, and was not tried.

**Test.** `TestAnEditThatIsRemovedWithoutItsServerBringsBackNoOlderWord` in `internal/tak`. `TestAnEditThatIsRemovedWhileNoServerRunsBringsBackNoOlderWord` is expected to fail.
