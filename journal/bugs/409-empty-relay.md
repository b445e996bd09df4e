# 409. An empty relay passes no news on

**Found** by a model on real processes at d3c70b5. With 20,000 items and half of all frames lost, a pair beyond an empty device still served an old note after 90 s.

**Cause.** Until it was level, a device flooded nothing, raised no alarm and quoted nobody. Its neighbours held no gap to it, since it only copies.

**Fix.** It does all three from its start. A side that cannot explain the other's quoted state is in doubt at 40 s, until it can or the relay has finished.
That side also sends the relay a filter of its latest versions, and the relay asks its other sides the same (`news/relay.go`).

| 12,000 items, 500 kbit/s, 40% loss, one to three relays | Runs | The news took |
| --- | --- | --- |
| Doubt alone | 4 | 21, 21, 101 and 156 s |
| With those filters | 32 | 22 to 56 s in 29; 64, 110 and 119 s in the others |

**Rejected.** Holding a gap to an empty device like any other: each wiped disk that takes 40 s to fill would stop its island. Flooding all that it copies: its neighbours have nearly all of it.

**Left.** [Long rows that lose most frames](530-long-lossy-rows.md).

**Tests.** `TestNoOldCopyOutlastsAMinuteBehindRelaysThatLackTheCatalog` and `TestARelayThatLacksTheCatalogPassesAnEditOn`. Both fail at d3c70b5.
