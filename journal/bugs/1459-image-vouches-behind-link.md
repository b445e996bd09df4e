# 1459. A site served on the word of an image, behind a link's backlog

**Fixed.** **Found** by a model testing the fix of [bug 1321](1321-doubt-spares-on-an-images-word.md) from outside.

**Showed** on real processes, in 4 runs of 5. An owner edited a hazard at one site, and returned to another on an older card. The link came up behind 4,000 notes. Its site was in doubt, yet served the old text for all 190 s that were watched.

**Cause.** Doubt spares what an owner vouches for. Only a device that hears the owner's word names a version that it has forgotten, and that word crosses no link.

**Fix.** After 20 s of lacking news, a link's end tells its far ends which numbers a forgotten run of each restarted owner would have used. They pass that on, and send such versions ahead of the backlog (`uplink/forgotten.go`).

**That was not enough.** A second tester showed the old text again after one more write and restart, and through a site with one van for each link. So did a story with the edit stuck by radio at the other site.

**Second fix.** At a linked site, a word on earlier runs spares nothing from doubt.

**Cost.** While a link is 40 s behind, a site refuses its own devices' items from before their last start, as it does all others. The spans take 20 bytes for each restarted owner, once on such a connection.

**Tests.** `TestNoSiteServesOnTheWordOfAnImageBehindALinksBacklog` and `TestNoSiteServesOnTheWordOfAnImageWhileAnothersRadioHoldsTheEditUp` failed before, in all cases.

The spans and the rule for linked sites have since given way to [one rule for all sites](1321-doubt-spares-on-an-images-word.md#the-exact-rule).
