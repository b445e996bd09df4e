# 3663. The end of a claim can outrun a distant follower (open)

**Found** by a model that tested a fix for [bug 3661](3661-teller-renews-all-owners.md), in the rig of package `claims`.

**Shows** in a row of five, with a second for each hop. The first device hears a claim's subject, and the last follows a teller that has got some of its news. When the subject leaves, the first ends the claim before the last one's renewal has come back.
Devices then go without doubt for 1 to 36 device-seconds in all, by where the follower stands and when the subject leaves.

**Cause.** A follower does not renew while it hears others' renewals, and an end comes 6 s after the last of those.

**Not shown on whole devices.** There the follower also has a gap and a witness, which make claims of their own. No fix has been tried. An end could wait for the longest way across the island, which would lengthen every doubt.

**Test.** `TestTheEndOfAClaimLiftsNoDoubtThatATellerKeeps` is marked.
