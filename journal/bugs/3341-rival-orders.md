# 3341: rival orders brought an old version back

**Fixed,** but for the case below. It was known from [the design](../retirement.md), and `cairn lab search --retire --order --sites` **showed** it on seed 740227 of a build between: a device dropped a deletion under one order, took its rival, and then served the version before.

**Cause.** A second draft had the same number as the first until a base had been given that. The higher plan won, and what only the loser covered was news again, old versions too. One office is enough, if it gives an order to a site first.

**Fix.** A base remembers the last text that it has given out. The next draft has the next number and all of that one's limits, and spares what is not selected now. So an unsigned draft retires nothing, and a signed one is included. The other base refuses to draft meanwhile, and says where to. `cairn retire` checks the incident's folder before it drafts.

| Also weighed | Trouble |
| --- | --- |
| A base refuses to be given any but the latest draft | It cannot refuse one that comes from a site |
| The same number, and a higher plan | A notice that the first order spares would pass for a recall under the second |
| The bases countersign what the office has signed | A new format, and `--order` could not take what the API has drafted |
| The mate gets the text too | Up to 200 messages for each draft |

**Cost.** A note of up to 250 KB until the order comes. After a broad draft that was never signed, a narrow order lists the rest as spared, at 16 bytes each, and may be too large. Orders can skip a number.

**Left.** A base that loses its disk between the draft and telling its mate of the order forgets the draft. If that order has reached a site that no base then hears, the next is its rival.

**Test.** `TestAnOrderIncludesADraftThatMayHaveBeenSigned`.
