# 2341. An export did not say that it lacked the other sites' items

**Fixed.** **Found** by [an outside check](../outside-check-of-returns-and-bases.md), on real processes.

**Showed** on the van of a site with a home name, with its link up or down. Its status said "it fetches everything, and lacks 0 items". Its export had 1 item of the incident's 52, and noted no gap. So it could pass for the incident's record.

**Cause.** It is that of [bug 2340](2340-a-sites-catalog-passes-for-the-whole-incident.md). An export names only the gaps that its catalog shows.

**Fix.** By the same rule, an export says that it may lack items and edits of other sites, and notes `other_sites` in the file. The status of a device with a home says that it fetches all that its site hears of.

**Tests.** The same.
