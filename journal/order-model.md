# Judging the order of writes

[The new order](order.md) replaced the rules that most bugs had come from. Its first model had its own copy of them, so it could not find a slip in the code.
It also lacked ages, conditions, deletions, resent first tries and the limits of a commit. Three judges now share the work.

| Judge | Sees | Misses |
| --- | --- | --- |
| The model in `internal/order` | every short story, against the real package | the queue and receipts, which it copies; witnesses, twins, revocation, pauses and the radio |
| The stories and `cairn lab search` | whole nodes, with disks and the outbox | HTTP |
| The black box and the fault scripts | real processes | rare races |

## The model

It keeps one item, three islands, disks, clocks and the true order. Each theme is played for three patterns of clock, and five mixes of pace, ages and draws.
`CAIRN_LONG=1 go test ./internal/order -v` takes a minute of one core.

| Theme | Events | States |
| --- | --- | --- |
| Repeats, by six kinds of client | 6 | 5.2 million |
| The outbox | 6 | 340,000 |
| Restores | 7 | 590,000 |
| 16 edits or 9 runs as one event | 5 | 87,000 |
| All events, drawn at random | 16 | 50,000 stories |

It found three faults in the first draft, each fixed before the merge:

| Story | What went wrong |
| --- | --- |
| A refused try, a start with the clock set back, its dated repeat | Times of two runs were compared, so the latest write got `superseded` |
| A refused creation, a deletion, the undated repeat | The repeat went over the deletion, with no disk lost |
| A queued write, a wipe with a slow clock, a new write, a repeat based on the queued one | Both tickets had one number, so the repeat erased the new write. Only the random stories were long enough |

It leaves out three cases that no device can know:

- An undated repeat with `If-None-Match: *` meets a deletion that does not name it, and that the disk met first. A new creation is the same request.
- Such a repeat among strangers looks as young as its request, and may end on top as a conflict.
- After two lost disks, a slow clock may have numbered an edit, and a right one the first try that an image replays. That is flagged.

Eight faults were planted in the package, one at a time. The quick depth caught seven. It missed the return of the first fault above, because the model asked the ticket whether a first try had been met.
It now keeps that fact itself, and catches it.

## The stories

Most had repeated a write with no date, which now gets 428. Dating them all would have lost that client, and keeping them as they were would have tested only the refusal.
So each is told for three clients: with a base, with only a date, and with neither. They were first played on the old core, to see what dated clients got there.

## The search

The checker lost its allowances for undated writes, and gained `conflict-untold` and `needless-conflict`. A bug planted in the node trips each.
It gained one excuse: a deletion that may have been resent [leaves a conflict](../docs/limits.md), and so does not erase.

| Seeds, from | Played | Failed | An earlier write on top, unflagged |
| --- | --- | --- | --- |
| 40000000 | 2,000 | 1 | a queued repeat after a clock was set back; fixed |
| 41000000 | 6,000 | 3 | a twin's write with a guessed age; fixed |
| 42000000 | 8,000 | 0 | none |
| 43000000 | 20,000 | 3 | a twin's write whose holder started in 1970; fixed |
| 44000000 | 20,000 | 5 | none |

Each row ran on a later build. The last one's failures are bugs 462 to 466. Between the last two, seeds 1 to 2,000 caught bugs 460 and 461, which another fix had just brought in.
On the first 4,000 seeds from 42000000, the checker excused an earlier write on top in 5 runs of the old core, and in 1 of the new.

**At ddbd016b,** 20,000 new seeds from 89100000 ended with no earlier write on top unflagged, and so did 1,000 with `--wide` from 89200000. Four of the 20,000 fail for other reasons, and all but 89114794 do at 5e93438e too.
We take none for a broken promise, and have left the checker as strict as it is.

| Seed | Rule | What the records show |
| --- | --- | --- |
| 89109458, 89114794 | `let-go-early` | The backup's disk was lost without anybody knowing, and the same machine then pinned the version under another name and let it go. In the first seed a trace shows that it was a third, which may give way. The checker counts holders by machine, and so misses the lost one |
| 89114546 | `unreadable-at-end` | One device of three is gone for good. The reader holds 45,180 bytes of bodies in a budget of 57,287, and the item has 18,349 |
| 89115011 | `wrong-age` | An image was put back while the clock went from 1970 to the present. An age was 35 s short, which is more than the checker allows for that change, and was right within 25 s of the start |

## The fine print

These details were in the manual until it was [rewritten](manual.md). They describe the build at 68afbae6.

### The model of order

`go test ./internal/core/write/order` plays every story of one item over four or five events against the real rules: lost and refused tries, six kinds of client, the outbox, wipes, images, restores and wrong clocks.
`CAIRN_LONG=1` plays five to seven. Stories of 16 events are drawn at random. A failure prints its shortest story.
