# What stays of the remnants of order

A model went through these by reading the code, unless a row says otherwise.

| Row or lead | Why it stays |
| --- | --- |
| R1.14: the earlier write is on top, as a conflict, after lost disks and wrong clocks, or a pause | Both texts are kept and flagged, as the promises say where no device can know. [The search](search-of-order.md) checks that for pauses. Stamps for single packets, and keys that name a spare's generation, were not tried. |
| R2.17: an open SQLite file is saved without its log's edits, by pipe, page or API | In a trial, a closed database and the same one with an edit in its log had the same bytes. Those ways give Cairn only the bytes, so it could only refuse every database in that mode. |
| R3.2: a client whose floor is a lost version is refused until the next write | The owner could sign its older text above that floor. But the client would then go back to older content, and a version that is only out of reach looks the same. |
| 409 to an undated repeat after a lost disk | A direct write gets 409 only while its item, or the one that it follows up, has a queued write. That request changed nothing. The tester's record was not at hand. |
| A lower version for a roaming client with no floor | Across devices, the promise needs a floor. Likewise without the record. |
| A refused key is taken with another body | Only if nothing was signed or waits under it. The new body gets a ticket of its own. |
| A queued first try from a long pause gets `order-unknown` | It can if another write from that pause is signed first, and neither is proven later. It stays in the outbox as refused. Not reproduced. |
| `forget` drops `rs.forgot`; the outbox keeps no base; a slow card blocks the outbox | Fixed with bugs 1021, 1028 and 1224. |
