# 1631. A deletion keeps a version that it could have erased

**Open.** Nothing is lost. **Found** by `lab search --order`. It came with [named bases](../named-bases.md).

| Seeds | Cause, as read from the owner's rulings | Not tried |
| --- | --- | --- |
| 94001064, 94001468: `needless-conflict`, and `not-erased` in the second | A deletion passes a queued write whose base lacks the tip, and takes over its ruling. So the tip is kept, whatever the deletion names | In `turnOf`, ask `mayErase` of the deletion itself |
| 94001301: `not-erased` | The tip is the highest number among the waiting writes. A repeat that was met later, and has a lower number, is not named by it, and is kept under the deletion | Let the tip stand for the write that was met last |
| 1595: `needless-conflict` | A write is refused and repeated. It then counts as absent for every tip that was given before its return, also for one that was given while it still waited | Note when it left, and not only when it came back. That loosens the rule of erasing, for one seed in 2,000 |

`cairn displaced --discard` drops what is kept.

**Test.** `TestSeedsOfOpenBugs` is marked for the four seeds.
