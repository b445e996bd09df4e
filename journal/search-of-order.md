# Searching the edges of order

Bugs 1020 to 1028 passed 24,000 seeds, since no seed pipelined a write, lost a request's time in a pause, or filled a table. `cairn lab search --order` adds those to any plan, from a random stream of its own. [docs/stories.md](../docs/stories.md#the-search) has its rules.

`TableRows` caps the receipts, the witnesses and their chains, the notices, the shown commits and the open writes. The outbox's limit and the tables of hints about neighbours are left as they are.

| Undone, on 200 seeds from 52000000 | Seeds that fail | Mostly by |
| --- | --- | --- |
| 1021: a waiting write keeps its receipt | 97 | `receipt-lost`, `sequence-fell`, `signed-out-of-order` |
| 1028: so does an item's last version | 27 | `needless-conflict` |
| Nothing | 0 | |

It found [bug 1296](bugs/1296-repeat-moves-pipelined-edit.md).

## What it lets pass

- A conflict between two writes from one pause, if the second came in several packets. The earlier may then be on top, if readers are told. No other plan has such a write.
- A deleted item's displaced bytes, if its owner lost a disk or had a twin, and a tiny table or a commit's full list of refused writes lacks the names of that disk's. Readers must be told of them. That was 8 of the first 4,400 seeds.
- With tiny tables, an item that gets 15 writes does not exist at the start. The lab's first versions have no receipts, so they look like a lost disk's.

## 20,000 new seeds

Seeds 52200000 to 52219999 were played on the tree that fixed bugs 1307 to 1312, before its last rebase. They made 2.5 million writes, and six seeds failed. Later changes may redraw them.

| Seed | Rule | What is known |
| --- | --- | --- |
| 52214720 | `signed-out-of-order` | Fixed, as the second way of the bug above |
| 52202612 | `not-erased` | The case above, with a twin. It passes now |
| 52202551 | `displaced-on-one-disk` | **Open.** The owner finds its displaced body damaged while its twin runs. The other holder still counts on it 130 s later |
| 52217558, and 52004262 before | `acknowledged-early` | **Open.** The owner's file of a queued write is damaged as it is saved, and is fetched back. The write leaves the outbox 0.2 to 0.4 s before that is reported as pinned. Waiting for that sync in `settle` changed nothing, so the damage may be found only after it |
| 52214423 | `wrong-age` | **Open, not traced.** 3 s short, after a pause and starts in 1970 |
| 52210132 | `unreadable-at-end` | A read gets `no-room`: 301 KB of a budget of 402 are taken, 131 by a displaced body, and it needs 112 |
