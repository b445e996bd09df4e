# 3048. With the link down, the page showed an old picture as current

**Fixed.** **Found** by a model using the page by hand, on real processes.

**Showed.** The map said "6 people" where 17 needed help, and an old "Evacuated" looked current. `/v1/ready` was not `behind`.

**Cause.** Only the board heeded `behind`, in its small print.

**Fix.** Any answer that has `other_sites` raises one notice in the page's frame, above every view. With no link, `ready` is `behind` and says why.

**Choice.** It can then be `ready` too, as in any island. Otherwise a site that only couriers reach would never be ready, and `cairn keep --wait` would never end there.

**Tests.** `TestEveryViewSaysWhileItLacksOtherSitesNews`, in Chromium with a link up and then down, and `TestReadyAtASiteWithNoLinkSaysThatItMayLackOtherSitesItems`.
