# 1626. On a Raspberry Pi's driver the link dropped every 256 s, and frames went as voice

**Fixed, but never run on that driver.** **Found** by a model.

**The BSSID.** `stay-joined` joined again for as long as the BSSID was not the one that it had asked for. It now tries once more, and then leaves a cell on the right channel alone, with a line in its log.

**The priority.** Bug 425 gave frames priority 6, to pass other programs' uploads. That driver reads 1 to 7 as a Wi-Fi class, and 6 is voice, whose short backoff nearly doubles miss in the lab. The only other numbers that go first in `pfifo_fast` need privilege. So on Wi-Fi frames have no priority, and `stay-joined` replaces `pfifo_fast` with `fq_codel`, in which a sender of one frame at a time goes first. mac80211 has such a queue of its own. Without `stay-joined`, bug 425 is back on a Wi-Fi driver that has none.

**Test.** Three cases of `TestStayJoined`, which failed before. `TestAHandheldRejoinsByItself` reads the socket's priority.
