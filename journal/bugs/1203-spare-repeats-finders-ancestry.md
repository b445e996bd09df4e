# 1203. A spare's write over a finder's version erased the edit that it had displaced

**Fixed.** **Found** by a model testing the operator's tools from outside. A finder deleted a note, and the holders, who knew of the revocation, kept its last correction as displaced. After a plain `restore` on the spare, both erased it, and served the older text with no mark.

**Cause.** A revoked key's commit erases nothing, but the spare's commit copied its lines and its writes, and the spare's key is sound. Any write over a flagged version did so, as did the restore of one.

**Fix.** Over a flagged parent or restored version, a commit names only that one write. Whoever had the flagged version pinned keeps its commit as a witness, so that repeats of the writes before it are still known.

**Cost.** A holder that was away with an earlier version of the lost device keeps that as displaced, even after the spare's write. Nothing tells it from a version that a finder wrote over.

**The same by a forged mark.** A finder with a changed program could give its write the mark of a saved one. The spare's commit named that mark, and so erased both, as a story then showed.
A mark now erases a revoked key's version only if that is the commit's parent, or the body that it restores. Holders keep the spare's first commit as the witness of that.
Naming a flagged write by a hash of its body was rejected on paper: a commit has 32 bits for each name, which a finder can match in minutes.

**The same by a forged number.** A finder can take the saved version's number and line as well. A spare that met only the forged body then had the true one erased on all its holders, as a story showed.
A commit over a flagged version now names it by 16 bytes of the hash of its commit, in a further field (`item/flagged.go`), and only that very version is erased. That costs 18 bytes, once for each item of a lost device. A holder of an earlier release still goes by the number.

**Test.** `TestASparesWriteOverAFindersErasesOnlyThatOne` failed before, for a deletion and an edit, and so did `TestAFindersWriteWithTheMarkOfASavedOneDoesNotGetThatErased`.
So did `TestAFindersWriteWithTheNumberOfASavedOneDoesNotGetThatErased`.
