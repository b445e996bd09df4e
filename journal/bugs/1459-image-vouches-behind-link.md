# 1459. A site served on the word of an image, behind a link's backlog

**Partly fixed.** **Found** by a model testing the fix of [bug 1321](1321-doubt-spares-on-an-images-word.md) from outside.

**Showed** on real processes, in 4 runs of 5. An owner edited a hazard at one site, and returned to another on an older card. The link came up behind 4,000 notes. Its site was in doubt, yet served the old text for all 190 s that were watched.

**Cause.** Doubt spares what an owner vouches for. Only a device that hears the owner's word names a version that it has forgotten, and that word crosses no link.

**Fix.** After 20 s of lacking news, a link's end tells its far ends which numbers a forgotten run of each restarted owner would have used. They pass that on, and send such versions ahead of the backlog (`uplink/forgotten.go`).
And at a linked site, a word on earlier runs spares nothing while an alarm singles out the owner's lot.

**Not chosen.** Voiding that word in any doubt at a linked site. A change of batteries would then cost a crew its own notes for as long as a slow link is behind.

**Cost.** 20 bytes for each restarted owner, once on a connection that is behind. Under a narrow alarm, those owners' older items in its lots are refused too.

**Open.** The old version is still served in these cases. A second tester showed the first two on real processes, 2 times in 2 each, too late for a fix to land.

- The owner has written again and restarted once more. Its span then begins above the forgotten edit.
- The way leads through a site with one van for each link. Spans do not go by radio.
- The edit is stuck by radio at another site, and no tally narrows the alarm.
- By reading: a slow clock has numbered the forgotten edit outside the span.

**Tests.** Three cases of `TestNoSiteServesOnTheWordOfAnImageBehindALinksBacklog` failed before, and pass on 20 seeds. Its other two are marked. `TestNoSiteServesOnTheWordOfAnImageWhileAnothersRadioHoldsTheEditUp` failed before, and its case without tallies is marked.
