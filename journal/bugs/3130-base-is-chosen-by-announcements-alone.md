# 3130. Lost announcements ended a working link, and a full base kept the camp

**Fixed.** **Found** by a model testing networks from outside, on real processes.

**Showed** where an access point lost 8 multicast packets in 10: the handheld went back and forth between two bases. And with the larger base's disk full, a handheld saved nothing, though the spare had room.

**Cause.** A base was chosen by its announcements alone, which give its budget and not its room.

**Fix** (`device/lan`). A packet on the link counts as hearing its base for 5 s, since an idle link sends one every 4 s.

A base also announces that its disk has had no room within the last minute. Devices then link to the best base that has room as well.

**Rejected**, on paper. Ranking a full base last would reverse the link between the two bases. Devices of 68afbae6 would keep the old order, so each of two bases could wait for the other to dial.

**Cost.** A base that loses power is given up after up to 5 s, and not 3. While a base is full, each device has two links. Announcements are 2 bytes longer, with those of [3124](3124-only-the-first-address.md).

**Tests.** `TestABaseWhoseLinkWorksNeedsNoAnnouncements`, `TestFurtherLinksMakeUpForTheBestBase` and, on real processes, `TestTheSpareTakesOverFromAFullBase`.
