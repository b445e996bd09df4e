# 1870. A crew left camp with 60% of its library

**Fixed.** **Found** when a full `first-shift` missed about as much with crews as without. Two crews with the full catalog then showed 12,068 and 11,271 of 19,808 items on their disks.

**Cause.** Stocking followed the cache's wishes, which go by an item's gain on the air. A member's share has no more gain than any other item, so the disk filled with small items. After that a wish had to beat the displaced copy by its own rate, which no large item of the share did. The stories had items of one size, and passed.

**Fix.** `cache.Stock` goes by the rank of a copy alone. Both crews then have all 19,808, and nothing is evicted during the fill. The stories' items now differ in size.
