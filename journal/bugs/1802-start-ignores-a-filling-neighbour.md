# 1802. A start is level without the news of a neighbour that is filling its catalog

**Open.** **Found** by `lab search --wide` on seed 93009487, as `level-too-soon`. No read was wrong in that seed, but one could get an older version until the news has come.

**Trace.** A twin starts on an empty disk in one island, learns of an edit, and walks to another island before it is level. A device that starts there hears its answer, opens no gap, and is level 2.5 s later without that edit.

**Cause.** `account` takes a neighbour that is filling a smaller catalog to have only what the other neighbours have. That is false if it has come from elsewhere, or hears others. By reading, it need not be a twin.

**Tried.** The seed passes if a start with a catalog of its own opens a gap for such a neighbour: add `n.start.level || n.order.copied` to that condition. No other test was run with it, and its cost where many start together is not measured.

**Test.** The seed is marked in `TestSeedsOfOpenBugs`.
