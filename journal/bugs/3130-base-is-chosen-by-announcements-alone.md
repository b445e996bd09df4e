# 3130. Lost announcements ended a working link, and a full base keeps the camp

**The first is fixed, and the second is open.** **Found** by a model testing networks from outside, on real processes.

**Showed** where an access point lost 8 multicast packets in 10: the handheld went back and forth between two bases. And with the larger base's disk full, a handheld saved nothing, though the spare had room.

**Cause.** A base was chosen by its announcements alone, which give its budget and not its room.

**Fix** (`device/lan`). A packet on the link counts as hearing its base for 5 s, since an idle link sends one every 4 s.

**Cost.** A base that loses power is given up after up to 5 s, and not 3.

**Left.** A full base should announce that, and rank last. That reverses the link between the two bases, so it needs a margin against flapping. It was not tried.

**Tests.** `TestABaseWhoseLinkWorksNeedsNoAnnouncements`, and `TestTheSpareTakesOverFromAFullBase`, which is marked.
