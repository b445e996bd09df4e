# 1372. A base's repair stayed on a link that turned out to be slow

**Fixed.** **Found** by a model testing links from outside: six photos stayed on a base alone for over 150 s, beside an idle, quick link. [Bug 1370](1370-base-saves-over-its-slow-link.md) mended that for a link with a `--link-rate`.

**Cause.** With no rate set, a path shows itself slow only once it is filled. A write then turned to another far end, but a repair did not.

Our first fix let a repair turn once, as it does from a poor radio link. A model testing that found it staying on a second slow path. That fix also took an unmeasured link for infinitely quick, so a repair could leave the one quick link for good.

**Fix.** A pressing transfer turns as often as another link would be done much sooner, and goes back to one that is over twice as quick (`holding/choose.go`). An unmeasured link counts as no quicker than the radio. A large version counts with all that its taker lacks, not with the three chunks that are asked for.

**Cost.** What has crossed each slow link by then was sent in vain.

**Tests.** `TestABaseRepairsOverItsFasterLink` failed before the first fix, and `TestABaseRepairsOverItsFasterLinkBesideTwoSlowOnes` before the second. `TestABaseEndsUpOnTheFastestOfManyLinks` and `TestABaseRepairsOverItsSlowLinkIfTheFasterLeadsToNoRoom` guard their sides. On real nodes with two or three slow paths, the repair took 15 s, where it had not ended after 180.
