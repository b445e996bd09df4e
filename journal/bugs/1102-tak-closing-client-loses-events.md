# 1102. Events that had arrived were thrown away when their sender closed

**Found** by a model testing TAK from outside, on real processes.

**Showed** when a program sent 41 events and closed. None became an item.

**Cause.** A failed write to the client closed the connection, with all that was still unread. A clean stop did the same, and also ended the device under the events.

**Fix.** A failed write only shuts the socket down, so the reader goes on to the end of what has arrived. At a stop the TAK server ends first, in the same way, and the device after it. A complaint that cannot be sent goes to the log.

**Cost.** A stop can take up to 20 s more, if events are still arriving.

**Test.** `TestWhatHasArrivedIsStoredThoughItsSenderHasGone` and `TestWhatHasArrivedIsStoredThoughTheDeviceStops` in `internal/tak`.
