# 580. An undated repeat is called "not saved", though a lost disk saved it

**Found** by a model that reviewed the fix of [bug 552](552-saved-write-called-not-saved.md). It was not tried on d3c70b5.

**Showed** in a test, with `Cairn-Sent-Over` and with `If-Match`. The wiped owner met a device that knew only the base, and was alone when the repeat came. The saved version's holder was elsewhere. Nothing is lost.

**Cause.** `mayExist` takes any neighbour's news for all the news.

**Fix.** **Open.** No owner can tell that repeat from a first try, so the safe answer to every undated write is "unconfirmed". That takes a clear refusal from first tries too, and was not tried.

**Test.** `TestAnUndatedRepeatIsNotCalledNotSavedAmongDevicesThatKnowOnlyItsBase` in `internal/custody` is expected to fail.
