# 1020. Pipelined queued writes are saved in a random order

**Found** by a model testing the order of writes from outside.

**Showed** with no fault: five edits of one item with `queue=ok`, sent in one go on one HTTP/1.1 connection, all got 202. An earlier one ended on top, and the last was erased.

**Cause.** A write is dated by the kernel's time of its connection's last bytes, which all five share. Reading that time and turning it into the device's adds jitter, and `Ticket.Before` took the jitter for proof.

**Fix.** A connection remembers when its last write arrived, and the next is dated after that. A ticket also names its connection, so two first tries that waited out a pause on one are in order too, and make no conflict. HTTP/2's streams have no order.

| Option | Why not |
| --- | --- |
| Only raise the earliest time of a write to the latest of the one before | After a pause that would put it above a write on another connection that may be later. |

**Cost.** A receipt and an outbox file gain one number, which the last release ignores.

**Tests.** `TestPipelinedWritesAreDatedInTheirOrder` in `internal/api`, and `TestEditsThatWaitedOutAPauseOnOneConnectionKeepTheirOrder` in `internal/custody`.
