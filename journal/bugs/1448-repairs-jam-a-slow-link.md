# 1448. A base's repairs jammed a slow link with their own repeats

**Fixed.** **Found** by a model testing links from outside. The fix of [bug 1278](1278-thousands-of-notes-repair-late.md) caused it. At 32 kbit/s, 250 notes took 75 s where b5f928ba took 50, and the base's own writes were unconfirmed meanwhile.

**Cause.** 180 small repairs were under way whatever the link carried. Each repeated its request every second, as over a radio, and its reservation lapsed while the answer waited.

**Fix.**

- A link has as many repairs under way as it carries short notes in 5 s.
- Their requests are repeated only after the link could have dropped them, and their reservations last 10 s.
- A write's messages and body pass those of repairs, and its request needs no place among theirs.

| Story, s | 250 notes at 32 kbit/s | 140 at 19.2 | 60 at 9.6 | 140 at 19.2, with no `--link-rate` |
| --- | --- | --- | --- | --- |
| before | 65 to 77 | 77 to 98 | 87 to 98 | 190 to 203 |
| fewer at once | 50 | 52 | 57 | 59 to 63 |
| all three | 45 | 44 | 50 | 58 to 60 |

On real nodes the 250 took 45 s. A thousand at 19.2 kbit/s took 150 s, where 259 had been back after 211.

**Cost.** A far end that has hung is left after about 10 s, not 3. A path with no `--link-rate` is still flooded once, until it shows its limit.

**Test.** `TestABaseRepairsManyNotesOverASlowLinkAndSavesMeanwhile` failed before.
