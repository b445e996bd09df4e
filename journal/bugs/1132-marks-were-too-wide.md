# 1132. Marks passed more than the README admitted, and could outlast their bugs

**Fixed** for the marks below. **Found** by a model reading the checks.

**Cause.** A mark matched a message's first words, whatever its figures. A marked test that passed was only listed.

**Fix.** `knownbug.Always` fails a test whose bug no longer shows. It marks the stories that show theirs on every seed tried. `Expect` is left for races, and for bugs that show only on some seeds.

| Bug | Passed | Passes | Seen |
| --- | --- | --- | --- |
| 161, simulated | up to 99 of 312 readers | up to 78, and at least one | 42, 46 and 58 at b5f928ba, where the README said one in ten; 47 since |
| 161, on processes | a wrong version at the end too | only refusals: `wrong-at-end` is a rule of its own | not played again |
| 773 | any refusal, at any time | `catching-up`, after the edit has been stuck for 40 s; at least one | 1 to 4 on each of 40 seeds |
| 860 | any number of reads, of up to 5 s | one read of under 4 s | on 4 of 90 seeds, 2.5 to 3.1 s |
| 861, 1217, and the jam of 42 | also no failure | only a failure | |
| 41, 854, 923 | | nothing: they are fixed, and their marks are gone | |

[Bug 1131](1131-findings-were-buried.md) has the other marks of 42, and [bug 160](160-black-box-plans-fail.md) its own.

**Left.** The jam's mark passes any number of devices that are behind, since all 256 are.

**Test.** `TestAMarkThatAlwaysHoldsFailsOnceItsBugHasGone`, and the doctored record for `wrong-at-end`.
