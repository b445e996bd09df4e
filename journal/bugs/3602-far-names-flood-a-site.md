# 3602. Reads of other sites' names flooded a large site with news

**Fixed.** **Found** by a model that played one site of `region` with the largest site's far reads, once devices began with only their own site's names.

**Showed** as a miss of the site's own items of 57%, for 28 with no far reads. Bodies had a third of their air, and 87% of the far reads missed all the same.

**Cause.** The base answers a question about an unknown name with a notice, which is flooded like any news, ahead of all copies. Nothing bounded that. The questions grow with a site, and so does the cost of each flood.

**Fix** (`air/far_names.go`, `core/far_names.go`). Such names have a hundredth of the channel, which is 1.7 a second at 2 Mbit/s. Every device hears them all, so all keep the same account. Beyond the share, a read of an unknown far name ends at once as `channel-busy`, and never as `unknown-item`. A read that waits over 5 s always asks.

**The first fix leaked.** It did not count on spare air, forgave any debt beyond 50 names, and opened for all readers at once. In a run of 5,009 processes, handhelds had gained up to 8,000 far names by 690 s, where 1,200 were due. We had not seen that, since the rig's air was busy and its news on time.
Doubt idles the air, so the leak grew when it did most harm. Now spare air only allows more savings, of 300 names. The chance to ask falls smoothly with the debt, and a device that is behind does not ask.

**Cost.** Where far reads are many, fewer names are known. With the smallest site's 20 far reads a second, 64% missed without the share. With the largest site's, 84 to 88% miss with it, and 87 without.

**Tests.** `TestNamesOfAnotherSiteTakeOnlyAShareOfBusyAir` and `TestFarNamesKeepToTheirShareHoweverManyAreRead`.
