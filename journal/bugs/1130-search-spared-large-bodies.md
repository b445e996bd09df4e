# 1130. The wide search left out the case of bug 1011

**Fixed.** **Found** by a model reading the checks: `spareForgottenLarge` dropped every write over a large body that its owner may have lost. [The other cut](1130-search-raised-linked-budgets.md) has its own file.

The function is gone. Of the first 1,500 seeds from 70000000, three then failed on a large item, each by a mistake of the search:

| Seeds | Mistake | Now |
| --- | --- | --- |
| 70000177, 70000285 (both failed before too) | Every whole holder was wiped within seconds. The last look at the disks took a bare list for the body, so the version counted as surviving with no pin | A list counts only with a file for each chunk. So it no longer passes for a displaced version's holder either |
| 70000393 | A resent large write was played as a new one with the same bytes, which the checker took for the first | Each sending has bytes of its own |

Seeds 66200523, 66300597 and 66307115, which broke the same rule as the first row, pass now; they were not traced.

The stricter look found a mistake of the node's, in seed 70001135. Once a bare list was outranked, the catalog no longer called it large, and it was reported as a retired copy. `Ledger.State` now reads such a file.

A second reader found that this look had become blind to a deleted photo's leftover list and preview. Such a list is now recorded as bare: it makes no holder, but breaks `not-erased`.
