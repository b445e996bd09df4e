# 580. An undated repeat is called "not saved", though a lost disk saved it

**Found** by a model that reviewed the fix of [bug 552](552-saved-write-called-not-saved.md). It was not tried on d3c70b5.

**Showed** in a test, with `Cairn-Sent-Over` and with `If-Match`. The wiped owner met a device that knew only the base, and was alone when the repeat came. The saved version's holder was elsewhere. Nothing is lost.

**Cause.** `mayExist` took any neighbour's news for all the news. No news can show that a write was never saved, since its only holder may be in another island.

**Fix.** One rule for every write: "not saved" needs proof that it was first sent during this run. A date can give that. So can a base that this run has made, since no client knew of it before.
Any other undated write that cannot be saved is "unconfirmed", with the same reason.

| Other option | Why not |
| --- | --- |
| Trust a disk that has the base's receipt | An image that was put back has it too |
| Always "unconfirmed" | Takes a true refusal from the usual edit, of something written in this run |

**Cost.** An undated first try with a key, over a version from before the start or with `If-None-Match: *`, gets 504 where it got 503. Its client repeats it either way.

**Test.** `TestAnUndatedRepeatIsNotCalledNotSavedAmongDevicesThatKnowOnlyItsBase` in `internal/custody` failed before. The test after it has both sides of the rule.
