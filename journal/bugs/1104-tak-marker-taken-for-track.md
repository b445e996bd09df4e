# 1104. Placed markers passed for tracks, and a restart lost them

**Found** by a model testing TAK from outside, on real processes.

**Showed** with six markers that had `<archive/>` and `how="m-g"`, which is node-cot's default.

**Cause.** Only `how` told a track from a marker, and tracks wait in memory.

**Fix.** An event with `<archive>`, `<creator>` or a link's `production_time` is no track. The first report of a track that holds for a day is stored at once. A clean stop stores the waiting tracks that have over 5 minutes left.

**Cost.** A feed that marks its tracks with `<archive/>` makes a write of each report that the air has time for.

**Test.** `TestAPlacedMarkerIsNoTrack` in `internal/tak`.
