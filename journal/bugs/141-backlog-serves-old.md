# 141. Devices far from a backlog's source serve an old copy for minutes

**Found** by a model testing real processes from outside.

**Showed** with no fault. While 30,000 long names crossed a merge, devices four hops in served the old version for over 100 s.

**Cause.** A device kept quiet about its alarm whenever old news had come since, which in a backlog is always. Those behind it kept up with their
own neighbour, so none had a gap that lasted.

**Fix**, shared with [47](47-crawling-news.md). A notice that is no longer fresh says how long it has been in the island (`news/late.go`). A device that is still
receiving news of over 40 s is in doubt. Its state names one late version, and a neighbour that lacks that one dates its gap from then.

**Cost.** A doubt can last 12 s beyond the last late notice. Miss, in one run each, with no read refused as `catching-up` in any:

| `cairn lab sim` | Before, % | After, % |
| --- | --- | --- |
| `small --seconds 900`, seeds 1, 2, 3 | 15.90, 12.05, 14.74 | 16.81, 12.25, 14.83 |
| `edits --crews 12 --seconds 700` | 23.91 | 24.81 |

A whole `harbor --seed 101`, with the other fixes of doubt and [61](61-retired-not-updated.md)'s trial, refused 0.86% of its reads as `catching-up` and broke no promise. We did not run it without them.

**Test.** `TestABacklogThatTakesMinutesLeavesNoOldCopyServed` in the stories, which failed before on 4 seeds of 4, and passed on the 63 that there was time for. On real processes, all five hops now stop serving at 42 s.
