# Searching the edges of order

Bugs 1020 to 1028 passed 24,000 seeds, since no seed pipelined a write, lost a request's time in a pause, or filled a table. `cairn lab search --order` adds those to any plan, from a random stream of its own. [The manual](../docs/lab.md#stories) has its rules.

`TableRows` caps the receipts, the witnesses and their chains, the notices, the shown commits and the open writes. The outbox's limit and the tables of hints about neighbours are left as they are.

| Undone, on 200 seeds from 52000000 | Seeds that fail | Mostly by |
| --- | --- | --- |
| 1021: a waiting write keeps its receipt | 96 | `receipt-lost`, `sequence-fell`, `signed-out-of-order` |
| 1028: so does an item's last version | 30 | `needless-conflict` |
| Nothing | 0 | |

It found [bug 1296](bugs/1296-repeat-moves-pipelined-edit.md).

## What it lets pass

- A conflict between two writes from one pause, if the second came in several packets. The earlier may then be on top, if readers are told. No other plan has such a write.
- A deleted item's displaced bytes, if its owner lost a disk or had a twin, and a write with no base came after 15 others with tiny tables, or after over 40 refused ones. For a deletion it takes six earlier deletions too. Readers must be told of them.
- With tiny tables, an item that gets 15 writes does not exist at the start. The lab's first versions have no receipts, so they look like a lost disk's.

## New seeds

Each run was on a later tree than the one before, and later changes redraw its seeds. No run has passed whole.

| First seed | Played | Failed |
| --- | --- | --- |
| 52200000 | 20,000 | 6 |
| 62000000, at 0f21b032 | 20,000 | 5 |
| 63000000 | 20,000 | 3 |
| 64000000 | 18,874 | 4 |
| 65000000 | 20,000 | 7, three by a new rule |
| 66000000, without the excuse for deleted bytes | 6,000 | 6, two by that |
| 67000000, at 936cc0c1 | 20,000 | 11, six by `level-too-soon` |
| 68000000, at 005995cb | 8,000 | 1 |
| 69000000, at 86cc526f | 20,000 | 3 |
| 70000000, at 5c7bf6ee | 20,000 | 3 |
| 71000000, at 1f0dfe13 | 20,000 | 2 |

| Seeds | Rule | Whose mistake |
| --- | --- | --- |
| 52214720 | `signed-out-of-order` | The product's: [bug 1296](bugs/1296-repeat-moves-pipelined-edit.md) |
| 52202612 | `not-erased` | The case above, with a twin |
| 52202551 | `displaced-on-one-disk` | The product's: [bug 1331](bugs/1331-displaced-on-one-disk-beside-twin.md) |
| 52217558 | `acknowledged-early` | The product's: [bug 1364](bugs/1364-saved-on-file-lost-during-sync.md) |
| 52214423, 62019775; 65004479 | `wrong-age` | The product's: [bug 1365](bugs/1365-shorter-lower-bound-replaces-longer.md); [bug 1398](bugs/1398-owner-takes-backups-guessed-age.md) |
| 52210132 | `unreadable-at-end` | The product's: backups and a displaced body leave no room for a read, as in [bug 1048](bugs/1048-read-without-room.md) |
| 62015098 | `conflict-untold` | The product's: [bug 1332](bugs/1332-twins-earlier-write-on-top.md) |
| 62017836 | `saved-over-later` | The product's: [bug 1366](bugs/1366-repeat-passes-outranked-edit.md) |
| 62013185; 63005072; 63011766 | `latest-not-on-top` | The product's: [bug 1367](bugs/1367-image-outranks-a-conflict.md); [bug 1377](bugs/1377-fork-shown-too-early.md); [bug 1378](bugs/1378-guessed-repeat-stays-on-top.md) |
| 62012273, 69017769, 70010705, and probably 65018065 | `latest-not-on-top` | No device can know: [bug 1394](bugs/1394-clock-set-while-off-hides-later-write.md), open |
| 64013052, 64014223 | `not-erased` | [Bug 1133](bugs/1133-excuse-for-bytes-under-a-deletion.md), open |
| 63003253 | `displaced-lost` | The checker's, which is left as it is. A wiped owner had signed a repeat of the write, and a deletion replaced that knowingly. No report shows a pending body. `TestADeletionErasesAForgottenWriteWhoseRepeatWaits` plays it |
| 64004388 | `receipt-lost` | The search's, and mended. A slow card still showed a receipt that had gone before the write was queued |
| 65018015 | `acknowledged-early` | The product's: [bug 1413](bugs/1413-repeat-called-saved-on-damaged-file.md) |
| 64012879 | `one-holder-at-end` | **Not traced.** A device adopted a lost owner's copy, and had no partner 115 s later |
| 65004572, 65007288, 65012572 | `level-too-soon` | **Not traced here** |
| 65018843 | `unreported-copy` | The product's: [bug 1414](bugs/1414-read-before-first-step.md) |
| 66003922; 68003322 | `signed-out-of-order`; `needless-conflict` | The product's: [bug 1429](bugs/1429-pipelined-edit-passes-forerunners.md) |
| 67003681 | `wrong-age` | The product's: [bug 1453](bugs/1453-crash-drops-a-lower-bounds-mark.md) |
| 67016623 | `latest-not-on-top` | The product's: [bug 1456](bugs/1456-own-clock-passes-for-anothers.md) |
| 67005574, 70004809, 70013470 | `unreadable-at-end` | The product's: displaced bodies leave no room for a read, as in [bug 1048](bugs/1048-read-without-room.md) |
| 67019383 | `let-go-early` | The checker's, which is left as it is. A third gave way 4 s after its owner had lost its disk unnoticed. The checker allows for that only if the owner had reported its pin, or nothing |
| 69005903 | `signed-out-of-order` | The product's: [bug 1471](bugs/1471-refused-pipelined-edit-passes-correction.md) |
| 69012687 | `level-too-soon` | The product's: [bug 1473](bugs/1473-two-seeds-of-order.md) |
| 71003273, 71006093 | `needless-conflict` | The product's: [bug 1504](bugs/1504-overtaken-write-told-as-displaced.md), open |
