# 1131. False findings buried real ones, and bug 42's marks passed any rule

**Fixed.** **Found** by a model reading the checks.

**Showed** in [the overload plan](42-overload-plan.md) as 731 outdated deletions that nobody was served. The report counted only by promise, and printed the first ten findings, whatever their rule.

**Cause.** The node told the lab that it would serve every deletion, though it refuses reads of one in doubt.

**Fix.** It reports such a deletion as withheld, by the rule for any other version. The checker flags one that is served all the same, and asks for no erasing of it, since it has no bytes.
`report.json` has `violations_by_rule`, and the rules take turns in the printed findings.

| Bug 42's mark | Passed | Passes |
| --- | --- | --- |
| In virtual time | all 15 rules of *converged* and *survives* | `version-lost`, `late-repair`, `displaced-lost`, `not-erased`, `still-serving` |
| On processes | also `phantom-version`, `latest-not-on-top` and `wrong-age` | `slow-repair`, `still-serving`, `displaced-lost` |

A quarter of the plan (10 crews, seed 7) then broke only `version-lost`, 22 times, beside 159 excused findings.

**Not done.** Neither plan of 640 devices was played again, so they may now fail on a rule that their marks used to hide. CI plays neither. Of the 89 losses, 69 are still unread.

**Cost.** In the lab, a device in doubt looks at its deletions each tick. Other devices make no such reports.

**Test.** `TestADeletionInDoubtIsNotServedAndBreaksNoPromise` fails at b5f928ba. `TestAFrequentRuleBuriesNoOther`, and three cases of `TestConverged`.
