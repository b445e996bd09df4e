# 1238. Removing a TAK edit on a device without `--tak` brings back another device's older word

Open.

**Found** by the model that fixed bug 1107, by reading its fix.

**Shows** when one device has edited another's marker, and `cairn rm tak/UID` then removes that edit while its device runs without `--tak`. The map has the first marker again, and so have the clients of a device that starts later. With `--tak` it is back only until the owner's deletion has arrived.

**Cause.** What a word has replaced is in its item's type, and a deleted item has none. Only the owner's TAK server stores a deletion in its place.

**Not yet tried.** Any device's server that has seen the word could store that deletion after a pause. Ages cannot do it: the removal of a replaced word is also younger than the word that stands.

**Test.** `TestAnEditThatIsRemovedWithoutItsServerBringsBackNoOlderWord` in `internal/tak`, expected to fail.
