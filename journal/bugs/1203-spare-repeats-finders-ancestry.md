# 1203. A spare's write over a finder's version erased the edit that it had displaced

**Fixed.** **Found** by a model testing the operator's tools from outside. A finder deleted a note, and the holders, who knew of the revocation, kept its last correction as displaced. After a plain `restore` on the spare, both erased it, and served the older text with no mark.

**Cause.** A revoked key's commit erases nothing, but the spare's commit copied its lines and its writes, and the spare's key is sound. Any write over a flagged version did so, as did the restore of one.

**Fix.** Over a flagged parent or restored version, a commit names only that one write. Whoever had the flagged version pinned keeps its commit as a witness, so that repeats of the writes before it are still known.

**Cost.** A holder that was away with an earlier version of the lost device keeps that as displaced, even after the spare's write. Nothing tells it from a version that a finder wrote over.

**Left.** A finder with a changed program can give its write the mark of the one to be erased. That was read, not tried.

**Test.** `TestASparesWriteOverAFindersErasesOnlyThatOne` failed before, for a deletion and an edit.
