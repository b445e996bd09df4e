# 201. Read errors drop bodies from a handover

**Found.** A model testing the handover's fix from outside, on real processes.

**Showed.** Twelve seconds of read errors gave "Safe" with none of ten sound records on the taker.

**Cause.** The fix for 107 takes a body that cannot be read off the shelf until it can, and a handover listed only the shelf.

**Fix.** It lists those too, so they stay left until a device that stays shows them.

**Cost.** A body on a sector that stays bad, and that nobody else has, keeps the handover from ending. It is named.

**Test.** `TestAHandoverWaitsForABodyThatCannotBeReadJustNow` in `internal/custody`. It failed before the fix, and the script now holds.
