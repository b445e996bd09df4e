# 1411. Ten seeds of the searches break a rule

**Open; no fix was tried.** **Found** by models running `lab search`, in 10,000 seeds with `--chain` and 20,000 with `--order`. They are probably several bugs, and some may be the checker's mistakes.

| Search | Seeds | Rule |
| --- | --- | --- |
| `--chain` | 54407741 | Fixed as [bug 1412](1412-stranded-write-leaves-fork-unjudged.md) |
| | 54402820, 54406194 | `unreadable-at-end`. They pass at 0f21b032, which may only draw other stories |
| | 54405092 | `not-erased` |
| | 54409125 | `needless-conflict` |
| `--order` | 65018015 | Fixed as [bug 1413](1413-repeat-called-saved-on-damaged-file.md) |
| | 65004572, 65007288, 65012572 | `level-too-soon` |
| | 65018843 | Fixed as [bug 1414](1414-read-before-first-step.md) |

**Test.** `TestSeedsOfOpenBugs` is marked, each seed for its rule.
