# 1270. A deletion for "All Streaming" that b5f928ba had stored left its marker on the map

**Found** by a model reading the fixes of bugs 1100 to 1113, as a lead.

**Showed** in a test with such an item.

**Cause.** Its name has that addressee, and the map took it for a deletion for one client.

**Fix.** A name with that addressee counts as one for all.

**Test.** `TestAProgramsEditReplacesTheEarlierWordsThatItsDeviceHad` in `internal/tak`.
