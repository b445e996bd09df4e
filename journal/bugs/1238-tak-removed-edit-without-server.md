# 1238. Removing a TAK edit on a device without `--tak` brought back another device's older word

**Found** by the model that fixed bug 1107, by reading its fix.

**Showed** when one device had edited another's marker, and `cairn rm tak/UID` then removed that edit while no TAK server ran. The map had the first marker again.

**Cause.** What a word has replaced is in its item's type, and a deleted item had none.

**Fix.** The deletion of an event keeps that type. Commits and listings always had the field, so no format has changed. The map and the server both read it.

**Failed.** Having the owner's TAK server store a deletion in the item's place, and then any server after 3 s. The older word was on the map meanwhile, and for good if no server had seen the edit. That code is gone.

**Cost.** Such a deletion has 50 to 124 bytes more. One that a device of an earlier release signs has no type, and brings the older word back as it did there.

**Test.** `TestAnEditThatIsRemovedWhileNoServerRunsBringsBackNoOlderWord` in `internal/tak`, which has lost its mark.
