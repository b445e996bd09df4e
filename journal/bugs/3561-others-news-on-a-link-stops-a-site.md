# 3561. A link that owed a site other sites' news stopped its reads of its own items

**Fixed.** **Found** by a model reading the code for [3103](3103-many-owners-stop-all-sites.md), and shown in the simulator.

**Showed** when 56 owners at one site sent more chat than another site's link could carry. From 40 s on, that site refused its own notes.

**Cause.** Past 48 owners, a standing names the lots of what is owed.

**Fix.** A base then also names the owners at home at the van's site whose news it owes. The van makes two claims: one on those, and one that spares its site.

**Cost.** A further field in such standings, and at most twice the claims. The base may walk the whole backlog for each.

**Test.** `TestALinkThatOwesASiteTheNewsOfManyOthersSparesItsOwnItemsButForThoseThatAreOwed` fails without either claim.
