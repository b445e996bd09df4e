# 2220. A survivor with no group made no repair after a loss at another site

**Fixed.** **Found** by `lab search --wide --sites --shift --first 64122 --seeds 1`, as `late-repair` and `one-holder-at-end`.

**Cause.** It is a case of [bug 1943](1943-late-repairs-at-sites-in-a-shift.md). A base is wiped while the vans are off, so nobody knows its new disk for a loss, and no word of it goes on by radio. That bug's fix tops such a version up at once, but a top-up takes only a member. This survivor was a group of one, among strangers.

**The hole is old.** The seed passes just before ae3b57c9, since word of the base happens to reach the survivor at 74 s. Nothing makes sure of that word. What sent it in that run was not traced.

**Fix.** At a linked site, a device with strangers in radio reach and no member to take a version counts the only other holder as unheard, if this run has had no word of it. Any sound neighbour will then do. That costs one more holder for each such version.

**Left.** A device knows its strangers only 45 s after its start, and only under a provident policy. The top-up has no deadline. Its effect on the miss was not measured.

**Tests.** `TestALoneSurvivorOfADiskLostAtAnotherSiteTurnsToStrangers` failed on six seeds of six. The seed is in `TestSeedsThatOnceFailed`.
