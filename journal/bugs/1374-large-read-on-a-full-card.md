# 1374. A large read on a full card waited a minute, and gave a false reason

**Fixed.** **Found** by a model testing links from outside. After 65 s the read was told `only-older`, of an item with one version.

**Cause.** No chunk is asked for while the card is full, but the read named the disk only at the end of its wait. Beside a link that wait was drawn out for a minute.

**Fix.** Since bug 1369, copies give way to such a read. If the card is still full after 4 s, the read is refused as `no-room` (`core/large.go`).

**Cost.** None is known.

**Test.** `TestALargeReadOnAFullCardSaysSoWithoutItsWholeWait` failed before.
