# 3047. An entry, an export and `ready` said that they lacked nothing

**Fixed.** **Found** by a model testing home sites from outside, on real processes. [Bugs 2340](2340-a-sites-catalog-passes-for-the-whole-incident.md) and 2341 had mended the last two, each by itself.

**Showed.** `GET /v1/items?owner=&name=` gave an outdated or missing entry of another site, with `behind` false.

**Cause.** Each handler had to remember to ask the base, and to merge the result.

**Fix.** [`core.Coverage`](../whole-picture.md) comes with every page of the catalog, and its zero value is unknown.

**Cost.** The first look at a far entry in 20 s waits for a round trip to the base.

**Tests.** `TestEveryAnswerFromTheCatalogSaysHowCompleteItIs` and `TestEveryAnswerAtASiteIsTheBasesOrIsFlagged`.
