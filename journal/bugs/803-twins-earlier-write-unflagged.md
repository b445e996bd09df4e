# 803. A twin's earlier write ends on top, with no conflict flagged

**Open in part. Found** by `cairn lab search` at 4799939e, on seed 80815152: 1 of 20,000 new seeds.

**Showed.** Two running devices had one identity. One queued a deletion at 14 s. The other queued one at 19 s, restarted with its clock five hours back, and saved it.
The first got that version, and at 39 s saved its own over it. Readers were told of no conflict. Both were deletions, so this seed lost no bytes.

**Cause.** A tip whose age is a guess was taken to be from before this run, and so earlier than any new write. Only a twin makes that false.

**Wrong guess.** That it would do to doubt such a tip in a run that has heard a twin. This owner never heard its twin, and the seed still failed.

**A first fix** kept both versions only if the guess put the tip after the write. With a holder's clock ahead, the earlier write still erased the later one, on 28 of 40 seeds of a story with three devices.

**Fix.** A version that the owner had not met when the write came is kept, unless running clocks alone put it earlier, or it was on the disk at the start. Without that last part, the search found a needless conflict.

**What remains.** With the clock ahead, the later version is kept and readers are told of it, but as displaced and not as a conflict. The owner sees just what it would after losing its disk, with a holder that has restarted.
We tried calling both a conflict, in `order.isTwins`. The story passed, and `TestAForkWhoseOrderIsProvenIsNoConflict` and one more failed, so it was not kept.

**Tests.** `TestANewWriteErasesNoTwinsVersionThatSeemsLater`, and `TestATwinsLaterWriteIsKeptAsAConflict`, in which only the flag with a clock ahead is marked. The seed has since been redrawn, and passes without the fix too.
