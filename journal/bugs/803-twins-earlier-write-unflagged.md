# 803. A twin's earlier write ends on top, with no conflict flagged

**Found** by `cairn lab search` at 4799939e, on seed 80815152: 1 of 20,000 new seeds.

**Showed.** Two running devices had one identity. One queued a deletion at 14 s. The other queued one at 19 s, restarted with its clock five hours back, and saved it.
The first got that version, and at 39 s saved its own over it. Readers were told of no conflict. Both were deletions, so this seed lost no bytes.

**Cause.** A tip whose age is a guess was taken to be from before this run, and so earlier than any new write. Only a twin makes that false.

**Wrong guess.** That it would do to doubt such a tip in a run that has heard a twin. This owner never heard its twin, and the seed still failed.

**Fix.** A guessed age proves nothing, but if it puts the tip after the write, both versions are kept as a conflict. An owner on a new disk meets that only if the holders were off just after its last write.

**What remains.** If the guess puts a twin's later version before the write, nothing tells it from the version of a lost disk. It is then displaced, as such a version is.

**Test.** `TestANewWriteErasesNoTwinsVersionThatSeemsLater`. The seed passes on 4799939e with this fix alone.
