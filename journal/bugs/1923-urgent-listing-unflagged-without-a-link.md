# 1923. With no link, a listing of urgent or held items is not `behind`

**Found** by [an outside check](../outside-check-of-sites.md), on real processes. **Fixed.** It broke no promise, since the sites are islands then.

**Showed** 70 s after a named site had lost its link. `/v1/items?urgent=true` had another site's urgent item that was deleted meanwhile, with `behind` false. So did `held=true` with older versions. Other listings said `unreached`, and docs/sites.md says that any which may lack such items does.

**Cause.** `listAbroadFor` asks nothing for these, and so never learned that nobody can be asked.

**Fix.** It still asks the base nothing, but looks whether word of the base is coming (`sites.Unasked`). From 15 s after its last word the listing is `behind` and `unreached`, unless it is of one owner of this site.

**Tests.** `TestEveryAnswerFromTheCatalogSaysHowCompleteItIs`, and `TestASiteWithNoLinkServesWhatItHasAndSaysWhatItCannotKnow`.

## A courier stopped a site's reads

The known issues had a second bug under this number. **Fixed.** A device that came from another linked site brought word of that site's feed, which led nowhere. So the island refused its older items for the rest of a minute.

A new or silent feed is now spared while another feed of the same run of the same base has been live for the promised minute. Sparing it for any live feed would be wrong: the courier's word looks live for 15 s, and would then excuse its own site's items. A device that has itself only just started still obeys both.

**Test.** `TestACourierFromAnotherLinkedSiteStopsNoReads`.
