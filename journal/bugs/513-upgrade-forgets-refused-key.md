# 513. A key that the last release refused loses its place in an upgrade

**Found** by a model testing upgrades on real processes, before the release.

**Showed** when the same first try came again after the upgrade. It was saved over a later edit.

**Cause.** The old notes of such writes were dropped unread.

**Fix.** They stay for a day. A write that has one is a repeat, over the version that the note names.

**Test.** `TestAWriteThatAnEarlierReleaseRefusedKeepsItsBase` in `internal/custody`.
