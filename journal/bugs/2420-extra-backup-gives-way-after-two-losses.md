# 2420. An extra backup gives way just after both other holders have lost their disks

**Found** by `cairn lab search --wide --first 48207 --seeds 1` at 68afbae6, the only loss in 10,000 new seeds. The checker excuses it as `version-lost`, and reports the same version as `displaced-lost`.

**What happens.** A version is on its owner, its partner and one extra backup. The partner loses its disk at 139.4 s and the owner at 148.5 s. At 150.2 s the third device wants the room, and lets its backup go.
It had heard the owner say 2.6 s earlier that it stays, and the partner 27 s earlier. No frame of either new disk had reached it. The owner later deletes the item without having seen that version, so nobody can show it as displaced.

**Fixed** with [bug 1201](1201-third-gives-way-on-stale-word.md): a third asks its partners before it gives way. The seed passes.

**Test.** The case "to writes" of `TestAThirdWhosePartnersHaveJustDiedDoesNotGiveWay`.
