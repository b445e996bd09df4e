# 3381. A start that a far end had vouched for passed over its first neighbours

**Fixed.** **Found** by the search's rule `level-too-soon`, on `--sites --retire` seed 620045, which a model played while it mended home sites. It was not shown on real processes.

**Showed** as a van that was level 160 ms after a neighbour's first answer, without a deletion that this neighbour had.

**Cause**, by the record and the code. The van heard nobody for its first 2 s, so the first of its two far ends vouched for it. The neighbours answered while it still waited for the second, and nothing then waited for them.

**Fix.** Such a start waits up to 4.4 s for the news that their answers show.

**Cost.** That wait, only on a device with links that is deaf as it starts.

**Test.** `TestAStartBetweenTwoLinksGetsTheNewsOfALateEcho` plays that seed, and failed before. A change to the node may draw it anew, so it needs a story too.
