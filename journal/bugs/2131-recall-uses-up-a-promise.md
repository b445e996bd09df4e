# 2131: a recall used up a base's promise to a site

**Found** by `cairn lab search --retire --sites --first 6031 --seeds 1`, before the feature was in any build.

A base's answer about another site's version promises its first successor. A recall looked like that successor, though it has the same number. The site's answer still stood, the real edit was not told, and the old copy was served for good.

**Fix.** News of a version that is spared within an order's limit leaves the promise open. `TestSeedsWithRetirementsBreakNoPromise` has the seed.
