# 1072. The form for a status took input that had no effect

A model testing the page from outside found it. The form that Found opens said Saved, but a typed place moved nothing, and with the words changed to "found alive" the victim stayed Reported.

It was the form of any follow-up. Opened for a status, it now has neither the words nor the place to change. Opened by "Add a follow-up", it says whether its words give a status, and refuses a status with another place (`marking.js`). `TestAStatusFormOffersNothingThatHasNoEffect` shows it in Chromium.

**Cost.** Whoever finds a victim elsewhere says so in the text. Only the owner moves a record, as before.
