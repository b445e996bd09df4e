# 590. A tap on an urgent banner did not open it

**Open.** `TestAnUrgentFollowUpKeepsItsBannerUntilItIsOpened` failed once at c6fce10, having passed in the three runs before. After the tap the page still showed the record.

**Cause:** not traced. The test is not marked.
