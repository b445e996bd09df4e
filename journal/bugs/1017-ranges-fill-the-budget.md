# 1017. Reading a map in ranges filled the budget

**Fixed.** **Found** by a model testing large bodies from outside. A device with 2 MB read a map of 4 MB in ranges of 200 KB, and was then refused with "Read it in ranges".

**Cause.** Every read kept its chunks from eviction for a minute, since the node could not tell when the client had taken them.

**Fix.** The API says when it has sent an answer. If a waiting read lacks room, the chunks of all reads that have ended become evictable.

**Failed.** Releasing only what had been answered. A refused read of the whole body, which gives that very advice, held every chunk that the ranges then fetched.

**Test.** `TestABodyOfTwiceTheBudgetIsReadInRanges` begins with that refusal. Without it, it failed before at the eighth range.
