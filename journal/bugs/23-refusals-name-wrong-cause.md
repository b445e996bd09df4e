# 23. Refusals name the wrong cause

**Found** by a model that checked the release from outside.

**Showed.** Neighbours that had room were blamed, a healthy node said `catching-up` to `wait=0`, and a lost link passed for a busy radio.

**Cause.** Each reason was the default for several causes.

**Fix.** A refusal names what held that write or read up. See [write refusals](../write-refusals.md) and [staying up](../staying-up.md).

**Cost.** There is a new reason, `no-time`.

**Test.** `TestARefusalForWhatIsKeptDoesNotBlameANeighbourThatHasRoom`, `TestAWriteThatWillNotWaitIsToldSo` and `TestNoReadBlamesABusyRadioOnceTheLinkHasGone`. `no_room_blames_neighbours` failed at 41fce4a, and holds now.
