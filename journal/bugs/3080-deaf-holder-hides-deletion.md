# 3080. Beside a device that hears nobody, a deleted item was served for good

**Fixed.** **Found** by a model testing radios from outside, on real processes.

**Showed** as a deleted body that was still served after 100 s beside a device that had the deletion. So was an item that had been moved and edited. With 45,000 notes, any old text lasted 89 s.

**Cause.** [Such a device recites its versions](50-deaf-holder.md), and its neighbours took that for enough, so they doubted only its own items. But it recites only what it has a body of, a short notice cannot tell of a new place, and a full disk takes minutes.

**Fix.** It gets claims as [any neighbour that hears no question](1322-holder-hears-only-others.md) does, and sends the tallies that narrow them. The recital stays, since it ends most such doubt. The separate doubt of its own items is gone.

**Not tried:** reciting deletions and places. No rate would cover a full disk in a minute.

**Cost.** A device that is still alone 10 s after its start sends 138 bytes more in every third beacon. While one that hears nobody has news that its recital does not bring, its island refuses the older items of a 32nd of the owners for each that it is about.
Such a device of 68afbae6 sends no tallies, so its upgraded neighbours then doubt all owners, until it is switched off. Their status names it.

**Test.** Both cases of `TestAHolderThatHearsNobodyCastsDoubtOnWhatItHasNotRecited` failed before. On real processes the deleted item is now refused, and beside 45,000 notes the old text is last served after 38 s.
