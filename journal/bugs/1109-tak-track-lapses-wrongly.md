# 1109. A track that had waited came back fresh, and a slow device made all stale

**Found** by a model testing TAK from outside, on real processes.

**Showed** with five trackers whose items were written 10 s apart, and with phones an hour ahead of their devices.

**Cause.** A track's life was counted from its item's write, and its stale time was given by the device's clock.

**Fix.** The item's type has the track's life and how long it has waited. Stale times go by each client's clock, from its reports or pings. A client that shows none gets the later of the two likely times, and the track again as stale when it lapses. A track whose age is only a lower bound has lapsed.

**Not chosen.** Taking the clock from every ping. A test client whose pings had another clock than its reports got all tracks an hour off, so reports go first.

**Test.** `TestATrackLapsesAsItsSenderSaidThoughItHasWaited` and `TestPositionsGoByEachClientsClock` in `internal/tak`.
