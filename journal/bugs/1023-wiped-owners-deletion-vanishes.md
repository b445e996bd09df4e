# 1023. A wiped owner's queued edit and deletion both vanish as done

**Found** by a model testing the order of writes from outside.

**Showed** when an owner lost its disk, queued an edit of an old note and then its deletion, and met strangers first. Both left the outbox, and its crew went on reading the note.

**Cause.** A deletion that found only queued writes was taken to have nothing to delete. But no disk can tell that it is its owner's first.

**Fix.** The deletion is signed. So is one that names a base, where it used to get 404. Only a deletion that is made over a queued creation still ends with no version: beside the old note, both would have been refused.

| Option | Why not |
| --- | --- |
| Remember the deletion, and sign it once a version turns up | It would be called done while it is on one disk, and might be refused later with nobody to tell. |

**Cost.** `put --queue` and then `rm --queue` of a new name publish that name as deleted, and the answer is 202 or 200 in place of 204. The body is still never published.

**Tests.** `TestAWipedOwnerSignsTheDeletionOfAnItemThatItDoesNotKnow` in `internal/outbox`. Older tests there, in `internal/api` and in `alone.txtar` demanded that nothing be published. Those of a deletion with no version now make it over a creation, and the others demand exactly the deletion.
