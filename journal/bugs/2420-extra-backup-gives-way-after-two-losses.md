# 2420. An extra backup gives way just after both other holders have lost their disks (open)

**Found** by `cairn lab search --wide --first 48207 --seeds 1` at 68afbae6, the only loss in 10,000 new seeds. The checker excuses it as `version-lost`, and reports the same version as `displaced-lost`.

**What happens.** A version is on its owner, its partner and one extra backup. The partner loses its disk at 139.4 s and the owner at 148.5 s. At 150.2 s the third device wants the room, and lets its backup go.
It had heard the owner say 2.6 s earlier that it stays, and the partner 27 s earlier. No frame of either new disk had reached it. The owner later deletes the item without having seen that version, so nobody can show it as displaced.

**Why it is left.** Two disks went within 10 s, which is more than Cairn promises to survive, and the third device could know of neither.

| Option, judged on paper | Against |
| --- | --- |
| Give way only on word of both that is under 10 s old | It mends this seed, but not two losses within those 10 s. A backup whose owner is away could then never make room for a write |
| Never give way | Extra backups would refuse writes and repairs, which [was the reason for the rule](../four-holders.md) |
| Excuse it in the checker | That would ease the checker, so the seed goes on failing |

**Test.** The seed above, for as long as the build draws it so.
