# 1261. A repeat erased the other side of a dispute

**Found** by a model testing the fix of bug 1103 from outside, on real processes.

**Showed** when a phone sent the shown "all clear" again, at the device whose own item was the rival "GAS LEAK".

**Cause.** A device had one item for a subject, so a word that did not name the rival was still written over it. Any later word of a device also replaced its earlier ones under other names.

**Fix.** A word takes an item only if it may replace what is in it, and else a further one (`inFreeItem`). The rule about one device's words now holds only for tracks.

**Cost.** A further item for each word of one device that is disputed at the same time. Later words use it again.

**Test.** `TestARepeatOrAForwardSettlesNoDispute` in `internal/tak`. The seeded story's account had the bug too: it took a device's last word for replaced by its next. It now wants that only of one phone's words, and also that a repeat replaces nothing else.
