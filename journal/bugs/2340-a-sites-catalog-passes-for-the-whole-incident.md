# 2340. A site's catalog passed for the whole incident

**Fixed.** **Found** by [an outside check](../outside-check-of-returns-and-bases.md), on real processes.

**Showed** at a site with a home name and a working link. `cairn ready` ended with "Whole incident: 100%, 1 of 1 item here", while another site had 51 more. The page takes the same figure. With the link down, `cairn ready` with no selection said "Ready" and nothing else.

**Cause.** The sum counted the catalog, and was in doubt only if that lacked news which it is owed. A site is not owed [the other sites' news](../news-at-its-site.md).

**Fix.** The sum is unknown at such a site, unless everything has been listed there in the last 20 s, as `cairn keep ''` does. `sites.MayLack` tells that. It asks nothing, since the page polls this sum, and a listing's names go to the whole site. So no run of the simulator changes.

**Left.** With no link, a selection is still "Ready" if the crew has all that is known here, as in any island. The line on the whole incident then says that news is missing.

**Tests.** `TestASitesCatalogPassesForTheWholeIncidentOnlyOnceAllIsListed` and `TestRetire/home_sites`.
