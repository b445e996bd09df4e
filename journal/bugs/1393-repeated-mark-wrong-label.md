# 1393. A mark that took `found (2)` could not be settled with its key

**Found** by a model testing the fix of [bug 1354](1354-mark-erases-colleagues-note.md) from outside. That fix had caused it.

**Showed** as `order-unknown` for the repeat, which had gone to the colleague's `found`.

**Cause.** The key was looked for only under labels in the thread, which lacks an unsaved mark. Failing that, a repeat took every label for its user's own.

**Fix.** It is looked for under the next label too, and otherwise the label is chosen as for a first try.

**Cost.** A saved mark with a note can be settled only by its own user. Another's repeat takes the next label, and is refused for reusing the key.

**Test.** The end of `board_shared_device.txtar` in `cmd/cairn`.
