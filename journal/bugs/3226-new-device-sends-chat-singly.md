# 3226. Meeting a new device sent chat as single items, which lost messages

**Fixed.** **Found** by a model testing TAK from outside, with a siren's script that uses one uid.

**Cause.** A device whose vitals had not come yet passed for a release that reads no [logs](1387-chat-fills-the-catalog.md), and that answer was kept for a minute.

**Fix.** The guess is deleted. 68afbae6 reads logs, and no earlier release has to share the air with this one. Single items are still read.

**Cost.** Phones at a device of 8756eff2 get no chat from this release.

**Test.** `TestChatGoesToALogBesideADeviceThatHasNotToldItsVitals`. Two tests that made single items through the guess now store them directly.
