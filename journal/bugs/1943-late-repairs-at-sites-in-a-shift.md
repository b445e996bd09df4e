# 1943. At sites whose shift has just come back, repairs are 7 to 20 s late

**Open, and not traced in the code.** **Found** by `lab search --wide --sites --shift`, as `late-repair` on 3 of 143 seeds. Nothing is lost, but a second lost disk in those seconds would break the promise.

| Seed | From the records |
| --- | --- |
| 19420046 | A base is wiped at 3 s, and is off from 31 to 51 s. It had 20 backups of one owner. Their repair is due at 112 s, and is made at 121 s. No backlog is held back in this plan |
| 19420079 | A holder loses 9 backups at 55 s, after its card was damaged. Their repair is due at 155 s, and is made at 162 s. The seed passes if the plan holds no backlog back, which also redraws it |
| 19420134 | A device loses backups at 0.1 s. Their repair is due at 106 s, and is made at 126 s |

**Test.** `TestSeedsOfOpenBugs` is marked for the first two.
