# 1343. A revocation during a split filled the copy budget

**Fixed.** **Found** by a model testing the fixes from outside. The fix of 1282 caused it.

**Showed** on four real nodes with 6 MB each. An owner's backups were in another block when a stranger was revoked. They were all made again on its neighbour, and it then saved only 10 of 20 photos before `no-room`.

**Cause.** A partner that was silent for 30 s after any revocation was given up, so a split counted as a loss.

**Fix.** The audit stays owed, over restarts too, until the partner is next heard of. Silence starts no repair.

**Cost.** It opened part of 1282 again, until receipts got their tags.

**Test.** The story `TestARevocationMakesNoLossOfASplit` fails without the fix.
