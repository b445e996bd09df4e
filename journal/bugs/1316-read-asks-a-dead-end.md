# 1316. A read asked only a link that leads nowhere

**Fixed**, in two steps. **Found** by `lab search --chain`, on 5 of its first 3,000 seeds. A read was told `no-holder` after 20 s, on idle links.

**Causes.** It asked the far end that had brought the item's news, and no other until the read had failed. After a start that is whoever connects first. And where two devices dial each other, a want that came on one connection was sent back on the other, and no further.

**Fix.** Only news of a version from after the start shows a way. A far end's want counts on all of its connections (`uplink/ask.go`).

**Cost.** After a start, an older item whose owner no far end has told of is asked for on all links.

**Second fix.** A dead end can also have told of the owner, and a way can break after it has brought the news. So a waiting read asks all links once the likely one has brought nothing at all for a second and two round trips. More sites then search by radio for an item that is slow to come.

With that and [bug 1317](1317-link-crawls-after-path-slows.md), all 13 known seeds that broke `unreadable-at-end` pass. Of 10,000 new ones from 54300000, two broke it, as they do at 0f21b032.
In 54305399 the reason is `no-room`. In 54305436 the body had just crossed its third link when the read's wait ended. None served an old version.
On a later build, 54402820 and 54406194 break it too. They pass at 0f21b032 and 582849dd, which may only draw them otherwise, and were not traced.

**Test.** `TestAReadDoesNotAskOnlyTheLinkThatBroughtTheNews` and `TestAReadAsksOtherLinksOnceTheLikelyOneKeepsItWaiting` failed before. `TestChainedSeedsBreakNoPromise` has seeds of both causes.
