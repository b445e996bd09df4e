# 3303. The page's map did not stripe a TAK marker that a deletion disputed later

**Fixed.** **Found** by a model that read the page while testing it, and then shown in Chromium.

**Cause.** The map fetched a marker again only when the listing had other versions under its name. A deletion has no place, and a further item has another name.

**Fix.** It also fetches the events in view again every 20 s.

**Cost.** Up to 200 small requests to the page's own device in that time.

**Test.** `TestAMarkerThatADeletionDisputesLaterIsStriped`.
