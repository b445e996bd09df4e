# 186. An edit's draft with "Where I am" is saved at the old place

**Found** by a model testing the commands and the page from outside.

**Showed** if the writer had walked on before opening the draft again.

**Cause.** The draft's own spot was taken for the item's, so no place was sent.

**Fix.** As for bug 164: a place that was chosen is always sent.

**Cost.** None known.

**Test.** `TestAnEditsDraftKeepsThePlaceWhereItWasCorrected`, in Chromium. It failed before the fix.
