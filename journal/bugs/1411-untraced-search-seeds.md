# 1411. Ten seeds of the searches break a rule

**Open; no fix was tried.** **Found** by models running `lab search`, in 10,000 seeds with `--chain` and 20,000 with `--order`. They are probably several bugs, and some may be the checker's mistakes.

| Search | Seeds | Rule |
| --- | --- | --- |
| `--chain` | 54407741 | `latest-not-on-top`. It fails at 0f21b032 too |
| | 54402820, 54406194 | `unreadable-at-end`. They pass at 0f21b032, which may only draw other stories |
| | 54405092 | `not-erased` |
| | 54409125 | `needless-conflict` |
| `--order` | 65018015 | `acknowledged-early`: a repeat is answered from its receipt, on a file that was damaged after a start |
| | 65004572, 65007288, 65012572 | `level-too-soon` |
| | 65018843 | `unreported-copy` |

**Test.** `TestSeedsOfOpenBugs` is marked, each seed for its rule.
