# 1316. A read asked only a link that leads nowhere

**Fixed in part.** **Found** by `lab search --chain`, on 5 of its first 3,000 seeds. A read was told `no-holder` after 20 s, on idle links.

**Causes.** It asked the far end that had brought the item's news, and no other until the read had failed. After a start that is whoever connects first. And where two devices dial each other, a want that came on one connection was sent back on the other, and no further.

**Fix.** Only news of a version from after the start shows a way. A far end's want counts on all of its connections (`uplink/ask.go`).

**Cost.** After a start, an older item whose owner no far end has told of is asked for on all links.

**Open.** A dead end also seems to lead to an owner that it has told of, probably after the asker's restart (seeds 54100389 and 54102517). Not tried: asking the other links once a read has waited for a few round trips. `TestChainedSeedsOfOpenBugs` is marked for it.

**Test.** `TestAReadDoesNotAskOnlyTheLinkThatBroughtTheNews` failed before. `TestChainedSeedsBreakNoPromise` has seeds of both causes.
