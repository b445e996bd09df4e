# 1354. `cairn mark` erases a colleague's note

**Found** by a model testing the clients from outside, with plain use.

**Showed** with two users of one device. One marked a victim `found` with a note, the other marked it `found`, and the note was gone with no warning.

**Cause.** Both took the label `found`, and a write has no guard if its user has had nothing to do with the item.

**Fix.** A label with another user's note is in use, so the mark takes `found (2)`, as on the page. A user's first mark under a label goes over nothing but an empty or deleted one, so of two at once, one is refused.

**Cost.** Such a mark is conditional. One that is queued on a wiped device is refused if the lost disk's note turns up.

**Test.** `board_shared_device.txtar` in `cmd/cairn`.
