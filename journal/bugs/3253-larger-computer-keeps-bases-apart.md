# 3253. A larger computer on the LAN kept the two bases apart

**Fixed.** **Found** by a model testing the operator's tools from outside, on real processes.

**Showed** as `retire` saying that no second base is linked, with no risk in any status.

**Cause.** Each device linked only to the largest budget on the LAN, and two bases are mates only over a link of their own.

**Fix** (`lan.Finder.Choices`). An announcement says whether its sender is enrolled with `@all`. Such a base also links to each larger one of those.

**Rejected**, on paper. Ranking those bases first would split a camp whose largest computer runs 68afbae6: it and the first base would each wait for the other to dial.

**Cost.** One more link for each pair of bases, only beside such a computer or a third base. Both bases need this release. The simulator's LAN still makes only the first link.

**Tests.** `TestFurtherLinksMakeUpForTheBestBase` and, on real processes, `TestTwoBasesLinkBesideALargerComputer`.
