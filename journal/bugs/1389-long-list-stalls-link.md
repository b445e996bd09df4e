# 1389. A long list of revoked devices stalled a slow link for good

**Fixed.** **Found** by a model testing the fixes from outside. The fix of 1350 caused it.

**Showed** on real nodes, with 1,000 names at 9,600 bit/s. The link never worked again, and the revocation never crossed.

**Cause.** The list went as one packet, in every hello. That took longer than the 15 s after which a connection is given up.

**Fix.** A hello has only the length and checksum of a list of over one frame. The end that has more sends it in parts, within the link's window (`uplink/long_list.go`). A device that has lost its list sets no link to work until it has all the parts.

**Cost.** News waits behind the list, which is about a minute for the longest on the slowest link. A connection that broke meanwhile began it anew, which became [1403](1403-finder-beats-long-list.md).

**Test.** `TestALongListCrossesTheSlowestLinkOnce` failed before, in both directions.
