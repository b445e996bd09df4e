# 2270: a base waited minutes for a body that its mate had

**Fixed. Found** by `cairn lab search --retire`. It showed as an owner that kept a retired pin too long, and was first put down to the owner's pause between questions. But the answer was right: one base lacked the body, which was on one disk meanwhile.

| Seed | Cause | Fix |
| --- | --- | --- |
| 22011 `--sites` | The mate withheld the version when it was first asked. The next ask went only to links that led to the owner, where it had been dropped | The mate is always among those that are asked |
| 31167, 32228 `--sites` | The version had been recalled, and so was taken to be on its way. A base that fetches nothing unasked never got it | What a mate asks about as taken over is fetched from it, retired or not |
| 32470, 66 | The body came and was not stored: a delta over a torn body, or a disk that was failing. The ask then rested for a minute, as for a copy that is not worth keeping | The mate's next question ends that rest |

**A wrong guess** for 32470 was that the cache had declined the body. It had never been decoded.

**Test.** `TestSeedsWithRetirementsBreakNoPromise` plays one seed of each. A later change may redraw them.
