# 687. A base with an empty disk hid edits from the other site

**Found** by a model that wiped a base between two links of 9600 bit/s, while one site edited 2,500 notes.

**Showed** as old versions served 70 s after both links were up, with no link behind.

**Cause.** A version whose name the far end lacked had no deadline, since it outdated no copy there. It did outdate copies beyond it.

**Options.** An item's first version outdates nothing, but no catalog knows which that is. The far end could excuse names while all its other sides are level, but a chain of empty relays defeats that.

**Fix.** The special case is gone: every version that the far end lacks has the deadline, as on the radio. The fix of [bug 661](661-ignored-alarm-hides-an-edit.md) takes the doubt to the other site.

**Price.** A first comparison that leaves over 40 s of names now casts doubt, as an outage does. An empty base waits for its slowest link, even if a quick one has brought the same names.
Comparing again on that link, without ending the connection, would shorten that. It is not built.

**Test.** `TestBaseWithAnEmptyDiskHidesNoEdits`.
