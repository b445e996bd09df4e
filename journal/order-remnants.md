# What stays of the remnants of order

A model went through these by reading the code, unless a row says otherwise.

| Row or lead | Why it stays |
| --- | --- |
| R1.14: the earlier write is on top, as a conflict, after lost disks and wrong clocks, or a pause | Both texts are kept and flagged, as the promises say where no device can know. [The search](search-of-order.md) checks that for pauses. Bugs [1367](bugs/1367-image-outranks-a-conflict.md), [1377](bugs/1377-fork-shown-too-early.md), [1378](bugs/1378-guessed-repeat-stays-on-top.md) and [1390](bugs/1390-guess-brings-settled-version-back.md) were cases that a device could tell, and are fixed. [1394](bugs/1394-clock-set-while-off-hides-later-write.md) shows two histories that none can tell apart. Keys that name a spare mend [1445](bugs/1445-wiped-spares-repeat-below-finder.md). Stamps for single packets failed to mend [1446](bugs/1446-pause-hides-order.md). |
| R2.17: an open SQLite file is saved without its log's edits, by pipe, page or API | In a trial, a closed database and the same one with an edit in its log had the same bytes. Those ways give Cairn only the bytes, so it could only refuse every database in that mode. |
| R3.2: a client whose floor is a lost version is refused until the next write | The owner could sign its older text above that floor. But the client would then go back to older content. And the owner hears just the same if the version's holder is only out of reach, where that signing would put old text above a saved edit. Refusing is right in that history, and safe in both. It is [bug 1447](bugs/1447-floor-of-a-lost-version.md). |
| An edit with `If-Match`, behind a write without room, gets `no-room` | It waits for that write, and is told what holds that up. It has changed nothing. |
| An edit with a stale base got `alone` beside a neighbour | Not reproduced. A write is told so once a neighbour has been silent through its calls. |
| A lower version for a roaming client with no floor | Across devices, the promise needs a floor. Likewise without the record. |
| A refused key is taken with another body | Only if nothing was signed or waits under it. The new body gets a ticket of its own. |
| A queued first try from a long pause gets `order-unknown` | It can if another write from that pause is signed first, and neither is proven later. It stays in the outbox as refused. Not reproduced. |
| A wiped device refuses its queued writes as `order-unknown` | Reproduced on three real nodes, only when it has restarted since it queued them, and its clock was slow or had changed. It then sees what an old card would that is put back, whose queued writes must stay below later edits. They stay in the outbox. With a right clock they are saved as a conflict, and with no restart plainly. |
| A queued write gets `superseded` after two queued deletions | Not reproduced on three real nodes, with and without keys, bases, a lost disk, restarts and wrong clocks. That air lost no frames, so it may have been [bug 1502](bugs/1502-dropped-edit-stays-as-refused.md). |
| `forget` drops `rs.forgot`; the outbox keeps no base; a slow card blocks the outbox | Fixed with bugs 1021, 1028 and 1224. |
