# 1074. A hazard's banner ignored its status, and a sector's filter stuck

A model testing the page from outside found it. The banner went by the item alone, so a cleared hazard kept it, and one that was active again raised none. The sectors' buttons went away when one sector was left, though another was chosen.

The banner now asks the board. A closed record has none, and a follow-up that opens it again raises it until the record is opened, for its owner too. The chosen sector always has its button. `TestAHazardHasItsBannerWhileItIsOpenAndAnewWhenItIsActiveAgain` and `TestASectorThatHasEmptiedCanBeLeft` show them in Chromium.

**Cost.** While any record is urgent, the page asks for the board of its kind every 2 s.
