# Checking links, large bodies, batteries, lost crews and conflicts

**Problem.** Neither the search nor the black box had a link, a large body or a low battery. Neither lost a crew, or settled a conflict.

| Option | Verdict |
| --- | --- |
| Add them to the existing plans | It would redraw the seeds of open and fixed bugs |
| A fourth black-box plan in CI | Five runs cannot show that it never fails by chance |
| **`lab search --wide`, and a black-box plan outside CI** | Chosen. CI plays 100 wide seeds, at 0.2 s of CPU each. 60 plain seeds gave the same totals before and after |

## Planted faults

Each was built into the node by an overlay. The search's figures are failing seeds of the first 100. The black box's are broken cases on seed 1, where the first four faults shared one build.

| Fault | Black box | Wide search |
| --- | --- | --- |
| The API begins a range one byte early | `blend`, 229 of 260 | |
| No chunk is ever erased | `chunks-left`, 10 of 21 | |
| The battery is ignored | `not-handed-over`, 814 of 923 | `not-handed-over`, 30 |
| Nothing is pinned in another crew | `only-in-crew`, 7 of 7 | |
| Every displaced version stays a conflict | `conflict-unsettled`, 59 of 59 | `conflict-unsettled`, 4 |
| A link passes on no new version | `still-serving`, 174, and seven other rules | `still-serving`, 18 |
| The node gives another chunk than the list names | | `blend`, 35 |
| A range does not fetch its first 30 KB | | `broken-off`, 17 |
| Chunks are stored as mere copies | | `let-go-early`, 28; `version-lost`, 8 |
| A backup does not wait for its chunks at all | | `served-early`, 1 |
| It waits for them, but not for their sync | | **not caught**, even with a power cut at "saved". The list's own sync probably covers them |
| `notices.Settle` does nothing | **not caught**: no read flagged the conflict even so | |

No fault was found that only the search's joint failures would show.

## What they found

The black box's plan held on seeds 1 and 2 at 4799939e, and on 3 to 5 with the two fixes below. It excused a few versions that the lost crew had saved as or after it left the others.

The first 2,900 wide seeds found bugs [800](bugs/800-low-battery-shuns-a-neighbour.md), [801](bugs/801-far-read-waits-on-hearsay.md) and [802](bugs/802-hand-over-stops-short.md). Two other findings narrowed the plans:

- A link's end fetches no body of over a quarter of its room for copies, on purpose. Linked plans now have a budget of at least eight times their largest item.
- A wiped owner that has a large version's list back, but not its chunks, may write over it. The records do not show that list, so the checker said `displaced-lost`. Plans now leave such writes out, so **no search displaces a large body**.

An earlier script for two sites also stopped nodes cleanly, and searched the disks for the bytes of deleted notes. The black box does neither: it finds small bodies by their names.

## The plain search on new seeds

At 4799939e, seeds 80800001 to 80820000 took 44 core-minutes. One failed, as [bug 803](bugs/803-twins-earlier-write-unflagged.md).
