# 1372. A base's repair stayed on a link that turned out to be slow

**Fixed in part.** **Found** by a model testing links from outside: six photos stayed on a base alone for over 150 s, beside an idle, quick link. [Bug 1370](1370-base-saves-over-its-slow-link.md) mended that for a link with a `--link-rate`.

**Cause.** With no rate set, a path shows itself slow only once it is filled. A write then turned to another far end, but a repair did not.

**Fix.** A pressing transfer leaves a link that is outpaced, as it leaves a poor radio link (`leavePoorLinks`).

**Cost.** What has crossed the slow link by then was sent in vain.

**Still open.** A repair turns only once, so it stays on a second slow path. A model testing this fix found that. `TestABaseRepairsOverItsFasterLinkBesideTwoSlowOnes` is marked.

**Tests.** `TestABaseRepairsOverItsFasterLink` failed before. `TestABaseRepairsOverItsSlowLinkIfTheFasterLeadsToNoRoom` guards the other side.
