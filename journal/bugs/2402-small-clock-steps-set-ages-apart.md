# 2402. Many small steps of a clock can leave an unmarked age a few seconds out

**Open.** **Found** by the story of [bug 2401](2401-sample-passes-on-its-own-error.md), and by no seed of the search.

**Shows** where devices restart again and again, each time with a clock that has changed by under a second while it was off. After 20 such starts of each of three devices, an unmarked age was up to 4.4 s out.
The checker failed none of those 24 runs, since promise 2 allows for a changed clock at first. But such an age counts as measured, so nothing makes it give way later.

**Cause.** As in bug 2401. A step of under a second cannot be told from [a delayed notice](354-restarts-shrink-ages.md), so it is not corrected, and sets the ages apart from later ones.

| Option | Verdict |
| --- | --- |
| Take any longer age, as a lower bound does | Run: worse, at up to 5.2 s. The steps forward remain |
| Keep the mark on ages that differ by more than a hop's error | On paper. Any delayed link, or a clock that keeps only whole seconds, would leave marks for good |
| Keep ages with different remainders in different guesses across a start | On paper, and the most promising. It changes how the store tells which ages rest on its own clock, which the order of writes uses |
| Call an age measured only on a notice of that very item | Exact, but [120 KB of air](../ages.md) for each start |
