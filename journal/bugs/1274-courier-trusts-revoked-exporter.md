# 1274. A revoked exporter's word counted

**Fixed.** **Found** by a model testing the operator's tools from outside, after [1230](1230-lost-devices-work-never-crosses-by-courier.md). Only the find's title was left, so the developer looked for each case that fits it.

| Showed | Cause | Fix |
| --- | --- | --- |
| A device that knew of its own revocation vouched for another revoked device's versions. A site with only the earlier list took them | `Acceptance` asked only about the version's key | A revoked device vouches for nothing |
| A stick had the word of an exporter that was revoked later. `--since` on a sound device left those versions out, and the far site refused them for good | Any acceptance counted as carried | Only the present exporter's own does |
| A finder's higher version on the stick kept out the accepted one, and the spare's | The highest version outdated all | It outdates only those of its own key that need no acceptance |

**What no device can know.** If neither exporter nor importer has the list that revokes the exporter, its word counts, as it would by radio. What it brings is flagged, and erases nothing.

**Cost.** Each device that exports to a stick carries a revoked device's versions once.

**Tests.** `revoke_courier.txtar` in `cmd/cairn`, and `TestAFindersHigherVersionOnTheStickKeepsNoOtherFromBeingCarried`. Both failed before.
