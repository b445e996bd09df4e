# 1802. A start is level without the news of a neighbour that is filling its catalog

**Fixed.** **Found** by `lab search --wide` on seed 93009487, as `level-too-soon`. No read was wrong in that seed, but one could get an older version until the news has come.

**Trace.** A twin starts on an empty disk in one island, learns of an edit, and walks to another island before it is level. A device that starts there hears its answer, opens no gap, and is level 2.5 s later without that edit.

**Cause.** `account` takes a neighbour that is filling a smaller catalog to have only what the other neighbours have. That is false if it has come from elsewhere, or hears others. By reading, it need not be a twin.

**Fix.** Until it is level, a device opens a gap to every neighbour that it does not include, copied or not. It waits for that one as for any other, 10 s at most.
Sparing a start that is itself copying passes the seed too, but that one could fetch the older version just as well.

**Test.** The seed is in `TestSeedsThatOnceFailed`.
