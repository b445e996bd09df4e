# 3342: an unsigned recall brings an old version back

**Open.** It was known from [the design](../retirement.md), and has not been shown on real processes. It takes a changed program on a device that is not yet revoked.

**Cause.** A notice says by an unsigned field that its version is news in spite of the order. A device that has dropped the name cannot know that a later version is retired, and serves the old one until a base tells it. A client that sends its floor still never goes back.

**Tried.** Take a recall only while a base is in reach, since that soon corrects a false one. The stories of retirement and 100 seeds of `lab search --retire` hold with it. But a true recall is refused too. In a story, an item was recalled while one device was away, and the link then went down. That device came back, and four minutes later it was still behind, and called the item `archived` beside a neighbour that served it. Without the trial it read the item. So a device needs a proof that its neighbours can pass on, and the trial is not in.

These were weighed on paper.

| Option | Trouble |
| --- | --- |
| The base signs each recall, and notices carry that | About 200 bytes on a notice of 40. Release 8 passes notices on without it, so catalogs would never agree. Owners and holders recall too, each on other evidence |
| A device serves a recalled version only on a base's signed answer | Each reader asks for each such item. One that did not ask in time refuses it while the link is down, and [an owner's own recall](3243-later-writes-fall-under-an-order.md) would reach nobody |
| The same, but the version is served with a flag | It needs a new flag in the API, the page and TAK |

The second, with the owner's signature as a further proof, looks best.

**Test.** `TestAnUnsignedNoticeBringsNothingRetiredBack`, marked.
