# 590. A view lived on for a moment after it was left

**Seen** as two browser tests that each failed once in several runs of the CI. A tap on an urgent banner did not open its item, and an impatient person's follow-up was saved twice.

**Cause.** The page opened the next view on `hashchange`, which the browser fires some time after the address has changed. Until then the old view took itself for open. An item's refresh put its own address back, and a form that had saved was enabled again and took a further tap.

| Option | Verdict |
| --- | --- |
| Keep a saved form disabled, and guard the item's address | Two special cases, and each new view could add one |
| The Navigation API | Older phones lack it |
| Open the next view on `popstate`, which the HTML standard fires as the address changes | Chosen |

**Tests.** `internal/page/leaving_test.go` acts in that very moment. Both of its tests failed at once before the change. That these were the causes of the two chance failures is inferred: neither was caught in the act.

**Wrong guess.** That the reload mattered.
