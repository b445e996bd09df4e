# 300. A write that gets 429 has no place in the order

**Found** by a model testing the core from outside.

**Showed** beside 64 open writes: the undated repeat of the refused write was saved above a later edit.

**Cause.** The limit refuses a request before it is parsed, so its key is never noted.

**Fix.** Not tried.

**Test.** `TestAWriteThatFindsNoSlotKeepsItsPlaceInTheOrder` is expected to fail.
