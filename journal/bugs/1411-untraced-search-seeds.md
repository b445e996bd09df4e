# 1411. Ten seeds of the searches break a rule

**All are traced.** **Found** by models running `lab search`, in 10,000 seeds with `--chain` and 20,000 with `--order`.

| Search | Seeds | Rule |
| --- | --- | --- |
| `--chain` | 54407741 | Fixed as [bug 1412](1412-stranded-write-leaves-fork-unjudged.md) |
| | 54402820, 54406194 | `unreadable-at-end`: fixed as [1426](1426-met-want-hides-far-reads.md) and [1425](1425-abandoned-transfer-blocks-link.md) |
| | 54405092 | `not-erased`: [bug 1133](1133-excuse-for-bytes-under-a-deletion.md). An owner on an image could not fetch the names of its writes, so a write with no base left a conflict, which a later deletion does not erase |
| | 54409125 | `needless-conflict`: fixed as [1428](1428-deletion-of-queued-writes-breaks-chain.md) |
| `--order` | 65018015 | Fixed as [bug 1413](1413-repeat-called-saved-on-damaged-file.md) |
| | 65007288 | `level-too-soon`: fixed as [1427](1427-start-between-twins.md) |
| | 65004572, 65012572 | `level-too-soon`: the checker's mistake. The device that had answered was wiped or put back within 0.4 s, and then truly answered that it had no news. The rule now leaves out a version that the answerer has lost with its disk meanwhile |
| | 65018843 | Fixed as [bug 1414](1414-read-before-first-step.md) |

**Test.** `TestSeedsThatOnceFailed`. `TestSeedsOfOpenBugs` is marked for the seed of bug 1133.
