# 816. A relay in the middle of its group passed no want on

Five real processes stood in a row, on idle air that lost a tenth of its frames. The last got the list of a body of 1.5 MB, and then no chunk, in 4 of 12 runs. Once that lasted 65 s. In each of the four, the next device had both its neighbours in its group.

**Cause.** A relay keeps quiet if another has told a want to all but one of its neighbours. On idle air it tells it anyway, but it did so only if it heard another group. A want to which it added some worth of its own got through, and a chunk's has none.

**Rule now.** It also tries if it has a good neighbour that no waiting asker covers.

| | Before | After |
| --- | --- | --- |
| real processes: reads that failed | 4 of 12 | 0 of 24, of which 8 had that grouping |
| `TestALargeReadCrossesAGroupThatIsStrungOut` | `no-holder` after two minutes | passes on 12 seeds |

| Option, judged on paper | Against |
| --- | --- |
| Always try on idle air | A lone crew would repeat every want for what it lacks. |
| Count one unreached neighbour as a prospect | That spends busy air too. |

The first guess was that a chunk's share of a read is too little after three hops. The change has not been priced on `harbor`.
