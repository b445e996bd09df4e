# 730. A crew keeps missing an item that went with a member, though its backup is in reach

**Found** by following up the echo that bug 801 left on the radio.

**Showed.** Six devices read an item in turn, once a second, on idle air. Its owner had died beside them, and its backup was three hops away.
On 8 seeds, the item took 86 s on one and had not come after 150 s on another. The rest took about 15 s.

**Cause.** Two faults:

1. A want that said "our group has it" renewed that belief in its teller and in every member, so it never lapsed while reads came.
2. A relay that had passed a want on twice in vain did not try for any later read, once two neighbours were asking. Fixing only the first fault failed 7 seeds in 8.

**Fix.** Only a member that no longer asks renews the belief. On idle air a relay tries once for each new read. All 8 seeds now take 6 to 13 s.

**Price.** On `harbor` with 10 crews for 480 s, seeds 2 to 4, the miss changed by -0.68, +0.25 and -0.09.

**Test.** `TestACrewStopsBelievingThatItHasWhatWentWithAMember`.
