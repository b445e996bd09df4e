# 771. Twins far from their vans went unnoticed

**Found** as what [bug 662](662-twins-at-linked-sites.md) left. With each twin 13 hops from its van, neither noticed in three minutes.

**Cause.** A pair of runs counted only while word of both was under 30 s old, and word came by the beacons' two places for all devices. Restarts also made pairs, so two crews switching on could fill the table of 32.

**Fix.** A link's end makes a pair of two runs of any age, but only if presence finds that their disks do not follow from each other. The pair then rides in every beacon and state for 30 minutes, and the device of that name puts in its own run.
So twins keep their pair fresh themselves. A lost disk costs 16 bytes a beacon for those 30 minutes, and only where there are links. A beacon has three pairs at most: the two freshest, and one at random.

**Wrong guess.** That alone failed the same test. Word arrived steadily, but 45 s old, and a twin counted for 30 s. A twin now counts as live while word of it keeps advancing. Steps of under 4 s do not count, so delayed frames cannot keep a dead run alive.

**Not chosen.** Any device could make pairs, which would also find twins that are several hops apart at a site with no link. That would put the bytes into every incident's beacons after each lost disk.

**Test.** `TestTwinsFarFromTheVansOfLargeSitesNoticeEachOther`. On four seeds both noticed after 52 to 83 s. Three hops from the vans it took 22 to 27 s.
