# 2272: after rival orders, a site never learned of an item again

**Fixed. Found** by `cairn lab search --retire --sites` at 68afbae6, on seed 31279. A site answered `unknown-item` for a saved version, minutes after all was calm.

**Cause.** Two orders had one number, and only the loser covered the item. The base took the winner first, and told the van of the item. The van still had the loser, and refused it. A link tells nothing twice, and one that carries only a site's share has no digest to show the gap.
One office can cause that too, if a base loses its disk just after it has passed an order on.

**Fix.** An order names the plan of the one that it was drafted over. A device whose last order was any other begins its links anew, so that they compare catalogs. That also happens after a missed order, when they are mostly new anyway.

**Test.** `TestWhatOnlyTheLoserOfTwoRivalOrdersRetiredComesBack`. It passed without the fix until its items were written in the story, since a guessed age is told again.
