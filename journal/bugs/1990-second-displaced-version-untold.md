# 1990. A version that nobody holds hid a displaced one from readers

**Fixed.** No version was lost. **Found** by the black box's `TestPromises` on seed 2, as `displaced-untold`. Reads flagged a conflict with an item's first version, while three devices held a higher one as displaced.

**Cause.** The record was not at hand, so the case was rebuilt from the seed's plan and the two numbers. A wiped owner's only neighbour had news of the first version alone. The owner wrote over that, and told of it as a conflict, since its holders might be away.
It had none, because later edits had replaced it. Only a displaced body withdrew such a notice, and only for its parent and the last of each line ([bug 526](526-notice-outlasts-an-old-image.md)). In this plan a kill decides within 0.1 s whether the first version is the last of its line.
Readers are told of a conflict before any other displaced version, so they never heard of the real one. The same happened, and with no edit in between, when the wiped owner's write was the one to be displaced: the top's commit withdrew nothing.

**Fix.** All numbers of one line now have the same place within their steps, and the line's name says which. So a commit can tell any ancestor on its last nine lines by the number alone, and no frame or commit grows.
A displaced body withdraws the notices of all such ancestors. The top's commit does too, but never an item's highest notice.

| Option | Why not |
| --- | --- |
| Tell of the highest, whatever its state | It would hide a real conflict below |
| Let the owner settle the lower one by its age | It needs a measured age that outlasts restarts, and leaves the false notice |
| Name the ancestors' numbers in each commit | Up to 64 bytes for each edit, and still only 16 deep |
| Draw the number from a random line | It works, but the model of order then cannot choose the draws |

**Cost.** Another disk's version passes for an ancestor as seldom as two draw one number: once in 131,072 times, or 4,096 after a burst. That matters only if its item has a higher displaced version too. Its body is kept even then.
One changed bit of an old number can now give the next one, which showed [bug 2000](2000-false-news-saves-a-write.md).

**More than nine lines back.** A commit does not name those, so after 24 restarts with an edit each the false notice stayed. A holder now follows its witnesses back to the one that names that line, and asks that one alone, so the chance of a mistake is the same. Four more cases of the test failed before.

**Left.** Versions from the middle of a line that a release before 68afbae6 has signed are not told by their numbers. No commit but their child's says that they were on it. `TestACommitTellsAnAncestorInTheMiddleOfAnEarlierReleasesLine` is marked.

**Tests.** `TestAVersionThatNobodyHoldsHidesNoDisplacedOne` failed in 14 of its 16 cases. `TestACommitTellsItsAncestorsByTheirNumbers` also counts the mistakes.
