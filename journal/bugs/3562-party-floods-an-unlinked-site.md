# 3562. Devices that travel together still bring a site all their names

**Fixed where the site's link is in reach, and otherwise open.** No answer is wrong. **Found** by the model that fixed [3560](3560-courier-floods-a-site-with-names.md).

**Cause.** Only a device that had been alone stowed names, since a mate may be relying on it for news, and two crews cannot tell which is the visitor.

**Fix.** A device in a party stows too if, within 5 s of meeting another site's devices, it has word of that site's feed and of no other. It does not if a claim names it or an old neighbour, and it keeps what has come in the last minute.

**Left.** A party that first meets a crew with no link in reach merges whole, and that crew takes the names on.

**Tests.** `TestTwoCouriersTogetherBringAnotherSiteOnlyTheNamesThatAreOfUseThere` failed before. `TestTwoCouriersBringACrewThatHasNoLinkInReachOnlyTheNamesThatAreOfUseThere` is marked.
