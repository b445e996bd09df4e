# 1359. A phone's edit replaced a word whose body had never come

**Found** by a model testing TAK and the clients from outside, on real processes.

**Showed** when a runner brought only the news of "GAS LEAK". The phone was told of "a word that has not come yet", and edited. After the merge the warning was on no map.

**Cause.** All words that a notice of a dispute mentioned counted as shown.

**Fix.** Only those that it could quote count, and items that are no events at all.

**Cost.** A dispute with a word that is lost for good cannot be settled. A deletion still takes the event off the phones.

**Test.** `TestASupersededEventIsMarked` in `internal/tak`, which had asked for this bug.
