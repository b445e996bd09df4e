# 3560. One courier had a whole site learn all the names of another

**Fixed.** **Found** by a model playing `region` in the simulator, once its devices began with only their own site's names.

**Showed** with 289 devices and 224,000 names. Two minutes after four couriers had arrived, 58% of all reads were refused as `catching-up`, and that was still rising.

**Cause.** Catalogs merge whole on the radio. Tens of thousands of names took minutes to cross a site, and meanwhile no state could be explained, so all owners were in doubt.

**Fix.** Each state says at which site its sender is. A device that comes to another after a minute alone *stows* the other sites' names of which it holds nothing: it still lists them, but they are no news, as a retired version is none.
A notice of the item, a read, a body or its return brings one back, so it still corrects an old copy at a site with no link. Deletions, urgent items and the picture are never stowed.
It stows nothing if that would be under 4,096 names, if the site already has half as many of other sites, if it has links, or if neither side has ever had a feed.

**A first version** let 1,168 names through on one seed, since the hosts asked before the courier had heard a state. They now answer its first at once.

**Cost.** About 8 bytes in each state at a home site. A site with no link no longer learns the names of items whose bodies the courier lacks, if they are that many. The courier itself still learns all of the new site's.

**Tests.** `TestACourierBringsAnotherSiteOnlyTheNamesThatAreOfUseThere` and `TestACourierStillTellsASiteWithNoLinkOfTheSuccessorsOfItsCopies`.
The search's catalogs are too small to stow. So 860 seeds of `--sites` were played on builds that stow any number after 10 s alone. One failed, as it does without.
