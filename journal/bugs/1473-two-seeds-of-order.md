# 1473. Two seeds of the search of order break a rule

**Open; no fix was tried,** for lack of time. **Found** by `lab search --order`, in 20,000 seeds at 86cc526f. Either may be the checker's mistake.

| Seed | Rule | What is known |
| --- | --- | --- |
| 69017769 | `latest-not-on-top` | It fails at f04b7324 too. A wiped owner writes with its clock in 1970, and loses its disk again. Its backup restarts with such a clock too. A forgotten earlier version then stays on top. Both are kept, and readers are told |
| 69012687 | `level-too-soon` | A device is level 1.6 s after its first answer, without a version of the device that answered |

**Test.** `TestSeedsOfOpenBugs` is marked, each seed for its rule.
