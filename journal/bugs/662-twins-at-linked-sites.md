# 662. Twins at linked sites went unnoticed unless both had links

**Found** as what the fix of [bug 685](685-twin-behind-links.md) left.

**Cause.** The link ends knew of both runs, but told only each other.

**Options.** Passing every pair of runs on by radio would cost each device frames for each restart at any site. A twin could also look for its own name in the beacons' word of devices, but far word is not aired.

**Fix.** Once both runs have been heard of after both had begun, the pair goes by radio every 2 s, in a message of its own. Only a link starts that, and only a proven neighbour is believed. The twin still decides by its own start.
At first a pair was forgotten after 30 s. Word from three hops away can be rarer than that, so on one seed of six nobody noticed in 90 s. It is now remembered for two minutes more.

**Left.** In a large site, word of a device far from the van may be too old to count. That has not been played.

**Test.** `TestTwinsAtLinkedSitesNoticeEachOther`. On 21 seeds, twins beside their vans or three hops from them noticed each other after 9 to 48 s.
