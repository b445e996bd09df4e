# 803. A twin's earlier write ends on top, with no conflict flagged

**Open in part. Found** by `cairn lab search` at 4799939e, on seed 80815152: 1 of 20,000 new seeds.

**Showed.** Two running devices had one identity. One queued a deletion at 14 s. The other queued one at 19 s, restarted with its clock five hours back, and saved it.
The first got that version, and at 39 s saved its own over it. Readers were told of no conflict. Both were deletions, so this seed lost no bytes.

**Cause.** A tip whose age is a guess was taken to be from before this run, and so earlier than any new write. Only a twin makes that false.

**Wrong guess.** That it would do to doubt such a tip in a run that has heard a twin. This owner never heard its twin, and the seed still failed.

**Fix.** A guessed age proves nothing, but if it puts the tip after the write, both versions are kept as a conflict. An owner on a new disk meets that only if the holders were off just after its last write.

**What remains.** If the guess puts a twin's later version before the write, nothing tells it from the version of a lost disk. That takes a holder that restarts with its clock ahead.
The earlier write then goes on top, unflagged, on all 40 seeds of a story with three devices. On 28 it also erases the later version, which is left only on the twin's own disk. We had thought that it would always be kept as displaced.
Taking every guessed age for unproven should mend that, but would flag a conflict whenever an owner on a new disk writes over such a version. That was not tried.

**Tests.** `TestANewWriteErasesNoTwinsVersionThatSeemsLater`, and `TestATwinsLaterWriteIsKeptAsAConflict`, whose case with a clock ahead is marked. Both fail without the fix.
The seed passes on 4799939e with this fix alone. It has since been redrawn, and passes without it too.
