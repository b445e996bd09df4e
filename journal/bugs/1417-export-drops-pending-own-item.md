# 1417. An owner's export lacked its own saved items, and exited 0

**Fixed.** **Found** by a model testing the operator's tools from outside: once after a kill, and then at will.

**Showed** on real nodes. An edit was unconfirmed, the owner's card turned read-only, and the backup announced the edit. The export then had neither version, though both were whole on the card. A power cut on a slow, full card did the same in 3 of 16 rounds. We did not get it in 35 plain kills under load.

**Cause.** The catalog listed the edit while its file was still named pending. An export took only held bodies, and did not miss a pending one.

**Fix.** News of a version shows that it is saved, so an export takes such a body. If it cannot read it, it exits 1. An item that a wiped owner has yet to get back is still only named, like any that the device never had.

**Cost.** None is known.

**Test.** `TestInspectingFindsAnOwnWriteThatTheCatalogListsBeforeItsFileIsPinned` failed before. The script with the read-only card holds.
