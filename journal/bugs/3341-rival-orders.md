# 3341: rival orders brought an old version back

**Fixed.** It was known from [the design](../retirement.md), and `cairn lab search --retire --order --sites` **showed** it on seed 740227 of a build between: a device dropped a deletion under one order, took its rival, and then served the version before.

**Cause.** A second draft had the same number as the first until a base had been given that. The higher plan won, and what only the loser covered was news again, old versions too. One office is enough, if it gives an order to a site first.

**Fix.** A base remembers the last text that it has given out. The next draft has the next number and all of that one's limits, and spares what is not selected now. So an unsigned draft retires nothing, and a signed one is included. `cairn retire` checks the incident's folder before it drafts.

| Also weighed | Trouble |
| --- | --- |
| A base refuses to be given any but the latest draft | It cannot refuse one that comes from a site |
| The same number, and a higher plan | A notice that the first order spares would pass for a recall under the second |
| The bases countersign what the office has signed | A new format, and `--order` could not take what the API has drafted |
| The mate notes only the draft's number | If the text is lost with a disk and was never signed, no order can include it, so none could ever be drafted again |

**Cost.** A note of up to 250 KB on each base until the order comes, and that much once on their link, four messages to a round trip. After a broad draft that was never signed, a narrow order lists the rest as spared, at 16 bytes each, and may be too large. Orders can skip a number.

**A lost disk.** At first only the drafting base kept the text. If it lost its disk once the order had reached a site, and before the mate had it, the next draft was its rival. Now the mate has the text on disk before the office gets it (`bases/draft_copy.go`), so either can draft the next. A base that has lost it is refused, and says where to draft. A mate of an earlier release keeps no copy.

**Tests.** `TestAnOrderIncludesADraftThatMayHaveBeenSigned` and `TestADraftOutlastsTheDiskOfItsBase`. The first used to demand that the other base refuses, and now that its draft includes the first.
