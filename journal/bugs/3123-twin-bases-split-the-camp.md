# 3123. Twin bases both signed, and split the camp

**Fixed.** **Found** by a model testing networks from outside, on real processes.

**Cause.** A base dropped every announcement with its own ID. Handhelds took a second run of one base for its restart, and each chose the one that it had heard last.

**Fix** (`device/lan`, `uplink/hello.go`). A base calls an announcement of its own ID that leads elsewhere, every 5 s. A handshake under its own name on a LAN proves a twin to both ends. A run counts as ended only while it has been silent since the other began, and of two that go on all devices choose the lower.

**Rejected**, on paper. Believing the announcement alone would let a recording stop a base's writes.

**Tests.** `TestAllChooseTheSameOfTwins` and, on real processes, `TestTwinBasesFindEachOther`. The test of the roomiest base no longer feeds a base its own announcement, which the station now leaves out.
The tester's script restarts a handheld until each twin serves some, which no longer happens. A copy without that demand stopped later in its set-up: a twin takes no backups, so a handheld whose radio was alone could not save its edit. In a copy in which that handheld also has a radio neighbour, the same verdict holds. Both twins refused their writes and reported each other, one served all four handhelds, and all four gave the edit after 90 s.
