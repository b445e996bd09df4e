# 1303. Low holders counted a handed-over copy, which nobody then looked after

**Fixed.** **Found** by a model testing holders from outside. As the last holder, that device showed nothing `only here`, and handed nothing over when it ran low itself.

**Cause.** An [extra](205-handed-copies-fill-the-crew.md) confirmed its pin in a survey, with no handshake, and so stayed an extra, which needs no second holder.

**Fix.** An extra confirms nothing. It is offered the version, and becomes a backup with the sender as its partner.

**Cost.** One handshake.

**Test.** `TestAHandedOverCopyThatIsCountedOnBecomesABackup` failed before.
