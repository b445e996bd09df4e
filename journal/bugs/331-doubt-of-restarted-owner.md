# 331. A device in doubt refuses the older items of an owner that has restarted

**Found** by the black box, as `needless-doubt`: 1 read in 21,433 on seed 1, at 09e85e6.

**Showed** as `catching-up` 30 s after the device had had that owner's news. No answer was wrong.

**Cause**, by reading only, as the record was not kept: the fix of bug 142. After a start, an owner vouches for no older version until it has heard from all of its holders.

**Fix.** Not tried.

**Test.** The rule is unchanged. `TestPromises` and `TestDrill` are marked for a breach that rests on a check with an owner that has restarted, and fail on any other.
