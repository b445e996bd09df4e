# 2001. A stop dropped the TAK events that took over 20 s to store

**Fixed.** **Found** by a chance failure of `TestWhatHasArrivedIsStoredThoughTheDeviceStops` on a busy machine. With 90 copies of that test on one core, each stored 18 to 23 of its 41 events. A slow card does the same.

**Cause.** [A stop](1102-tak-closing-client-loses-events.md) had 20 s for all that had arrived. It needed some limit, since Linux goes on accepting bytes on a socket that is shut for reading, so a feed could put it off for ever.

**First fix.** At a stop each session takes what has arrived into memory at once, and reads no more. The stop goes on while events are being stored, and gives up only after 20 s without one.

**That left this.** A service manager kills a node that stops slowly: systemd after 90 s, and OpenWrt's after 30 s.

**Why no rule seemed to end that.** It takes a sender that is ahead of the card by that long. The stream has no receipt for an event, so such a sender cannot know what was stored, and loses what is still in its own socket at any stop, however patient. A flat battery ends the node in the same way.

| Option, judged on paper | Against |
| --- | --- |
| No time limit in the unit | A node that hangs would hold up every restart, upgrade and switching off |
| Ask systemd for more time with each event (`EXTEND_TIMEOUT_USEC`) | It does nothing for OpenWrt, whose limit is the shorter, and the unit would have to allow local sockets |
| Write what has arrived to one file, and take it up at the next start | What a word replaces depends on what its connection had been sent, so each edit would come back as a dispute. It is a second outbox, too |

**Second fix.** The last option was built after all, since a dispute is better than a loss. A stop stores for 10 s. Each session then syncs its remaining events to one file in `tak-unstored/`, and the next start stores them as from one client (`apps/tak/unstored.go`). So do the repeats that waited for their turn. The wait for a stall is gone.

**Cost.** Such an edit of another client's word comes back as a dispute. The events wait for the next start with `--tak`, and their ages count from then. 68afbae6 passes over the folder.

**Test.** `TestWhatAStopHasNoTimeForIsStoredAfterTheNextStart`, with a slow device, a feed that goes on, and a second stop. It replaces the test that a stop lasts as long as storing takes.
