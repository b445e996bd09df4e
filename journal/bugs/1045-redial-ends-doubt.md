# 1045. A link that was reset again and again neither caught up nor raised doubt

**Fixed.** **Found** by a model testing links from outside. A router ended a slow link's connection every 25 s, and the site beyond served an old note for over two minutes.

**Cause.** Two things began anew with each connection: the 40 s until doubt, and the comparison of catalogs, which needed longer than a connection lasted.

**Fix.** Both now belong to the far end.

- A new connection takes over how long the news has been lacking (`news/far_end.go`). Of an outage, all but the 5 s that a redial may take are excused. A doubt stands for 15 s after the far end was last heard, so that it does not lapse between two connections.
- The comparison is kept with the backlog. Each hello says how many of its messages have come, and the rest are sent again.

A pause of the device itself now excuses its far ends, as it does its neighbours. That was found by reading, and has no test.

**Failed first.** Keeping the doubt for 15 s from the end of the connection. A silent outage takes 15 s to end it, and the site then doubted for 52 s.

**Cost.** A site stays in doubt up to 15 s longer if a link that is behind is closed for good. A hello that resumes has a byte or two more.

**Tests.** `TestLinkThatIsResetAgainAndAgainBringsItsNewsOrRaisesDoubt` failed before, for a backlog and for a comparison. `TestDoubtEndsWhenALinkThatIsBehindStaysDown` bounds the cost. `TestAnyTwoCatalogsComeLevelThroughAnyBreaks` breaks comparisons at random.
