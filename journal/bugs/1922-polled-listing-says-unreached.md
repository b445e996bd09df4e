# 1922. A listing that is polled while its items change says `unreached` for good

**Found** by [an outside check](../outside-check-of-sites.md), on real processes. **Fixed.** It was a needless flag.

**Showed** over working links, with a listing every 9 s and an edit every 2 s. About four listings in five were `behind`.

**Cause.** The base's sum was compared only at the next request, when the catalog had moved on.

**Fix.** It is compared when the answer comes.

**Test.** `TestAListingThatIsPolledWhileItsItemsChangeStaysWhole`.
