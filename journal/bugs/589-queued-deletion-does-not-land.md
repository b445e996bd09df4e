# 589. Of two quick writes, the second counted as the earlier

**Found** when `TestAWipedOwnersDeletionOfAQueuedRepeatReachesWhatWasSaved/dated` failed once at c6fce10. It failed again in 1 of 60 runs.

**Showed** as a queued deletion that was refused with `order-unknown`. The lost disk had no part in it, and there was a worse case: of two plain queued writes, the first ended on top, with no sign.

| Of 150 pairs on a lone node, each second request sent after the first one's answer | Deletion refused | First text on top |
| --- | --- | --- |
| Before, on a disk (answers in 2 to 12 ms) | 0 | 1 |
| Before, in memory (1 to 3 ms) | 9 | 5 |
| After, in memory | 0 | 0 |

**Cause.** A write is dated by its socket, so that one which waits out a pause keeps its place. Linux counts that time in ticks, of 4 ms here. If a tick fell between a request's arrival and its reading,
it was dated up to 4 ms early, and so before a write that had been answered before it was sent. The order took that date for proof. It allowed 50 ms only against a write that was already signed, which a queued one is not.

**Fix.** The API's date is now what it claimed to be, an upper bound: the socket's date plus 50 ms, or the time of reading if that is sooner. A write is met before it is answered, so one that follows an answer is always dated later.
Writes from one pause all move by the same amount, and keep their order.

| Other option | Why not |
| --- | --- |
| Allow the 50 ms against waiting writes too | One more case in the core, for each kind of write, to make up for a wrong input |
| Date by reading alone | A write that waited out a pause would pass later ones ([bug 70](70-pause-misdates-repeat.md)) |
| Date by the packets' own stamps | Needs reads with control messages under `net/http` and TLS |

**Wrong guess.** The deletion had the lower number in every run, so the second signing was suspected. That was sound, but the number was a fault of its own: [bug 600](600-numbered-above-its-own-head.md).
The simulator could not show 589, since its sockets are exact.

**Test.** `TestAWriteIsNeverDatedBeforeItWasSent` in `internal/api` failed 10 times of 10 before.
