# 1351. A large layer is stored without the place that `put` has named

**Found** by a model testing the clients from outside, with plain use.

**Showed** with GeoJSON of over 256 KB whose keys are sorted, as `jq -S` leaves them. `put` named its place, but `near=` left it out, and an edit kept the old place, 22 km off.

**Cause.** The device read on past the first 256 KB only if those were known to be a layer. A long first outline comes before any `"type"`.

**Fix.** It reads on if they may begin one (`whereabouts.MayFollow`).

**Cost.** Any large JSON or XML is read whole for its place, one at a time.

**Test.** `TestALargeLayerHasItsPlaceWhereverItNamesItsType`.
