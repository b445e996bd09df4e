# 3255. For two minutes, an export noted no gap though a link was down

**Fixed.** **Found** by a model testing the operator's tools from outside, on real processes.

**Cause.** An export named only owners of whom there had been no news for two minutes.

**Fix.** It also names its device's links that are down, as `links_down`. Earlier releases ignore that field.

**Left.** A device that is not itself the end of the link still notices only after two minutes, unless it has a home site.

**Test.** `TestAnExportNamesTheLinksThatAreDown`.
