# 1425. An abandoned radio transfer kept a body from crossing a link

**Fixed.** **Found** by `lab search --chain`, seed 54406194, and traced by a model at f04b7324.

**Showed** as `no-holder` on all devices of a site, for an item that the base held. The link's end asked for it every second, and gave it up at 15,841 of 19,112 bytes.

**Cause.** Backups had taken some of the room for transfers, as they can once a budget is lowered. A radio transfer that nobody was sending any more was shed only to fit the usual room, so the link's body went instead.

**Fix.** Such transfers now give way by the room that is really left (`core/arrival.go`). It costs nothing.

**Test.** `TestAnAbandonedTransferGivesWayToALinkOnADeviceFullOfBackups` failed on 8 seeds of 8. The search's seed passes at f04b7324 with only this change.
