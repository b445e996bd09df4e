# 1110. The map kept a moved marker at both places, and a lapsed track for good

**Found** by a model testing TAK from outside, on real processes.

**Showed** in `/v1/features`, after a marker was sent to one contact and then to two, and 25 s after a track's end.

**Cause.** The API had its own rule for which events stand. It compared only items of one name, and knew nothing of tracks.

**Fix.** The API and the TAK server both ask package `cot`. The API reads a body that is here if its type is of an earlier release or another program, or if its event has several items.

**Test.** `TestTheMapHasOnlyWhatStands` in `internal/tak`. The seeded test there compares the map with the clients.
