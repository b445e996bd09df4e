# 1273. A failing board request hid the urgent banner

A model reading the page's changes gave the lead. The banner asks the board whether an urgent record is still open. If that request failed, no banner was drawn for any urgent item.

A record whose status cannot be had now counts as open. `TestTheUrgentBannerShowsThoughTheBoardFails` shows it in Chromium.

**Cost.** While the board fails, a cleared hazard that has not been opened has its banner again, and one that was opened and is active anew has none.
