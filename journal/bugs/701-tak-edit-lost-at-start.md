# 701. A TAK edit that came as its device started was lost

**Found** on real processes, by following the manual.

**Showed** when a phone edited a marker from a faster clock, just after a kill and a start. Its item had the edit, yet every client, its writer too, was shown the old text.

**Cause.** Events were taken before the items had been loaded, so the edit was not dated above its marker.

**Fix.** An event is ordered only after the first pass through the items. A pass that fails counts too, or a fault there would hold up emergencies.
That alone left the writer with the old text, which had crossed its edit. So an event that is dated anew also goes back to its writer.

**Test.** `TestAnEditThatAwaitsAStartGoesOnTop` in `internal/tak`.
