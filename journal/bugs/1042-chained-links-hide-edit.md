# 1042. Behind three slow links an old note was served for over 80 s

**Fixed.** **Found** by a model testing links from outside. An edit waited about 30 s on each link of a chain, so none was behind for the 40 s that raise doubt.

**Cause.** A backlog dated news from when this device learned it, and sent it in that order.

**Fix.** It dates news from when that entered the island, as the radio does.

- The oldest goes first (`uplink/queue.go`), and its notice says how long it has waited in all.
- Where it cannot go, as behind urgent news, the link's standing names it as a witness. The far end counts as behind for that long until it has it. From 35 s on standings go every second.
- A notice that has to be sent again with its name keeps its turn.

**Cost.** Late news passes fresh news. A late notice can have 2 more bytes, and a standing about 17.

**Test.** `TestTheMinuteDoesNotBeginAnewOnEachLink` failed before, behind other news and behind urgent news.
