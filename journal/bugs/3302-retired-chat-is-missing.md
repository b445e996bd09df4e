# 3302. Retired TAK chat was called missing for good

**Fixed.** **Found** by a model that read the TAK server while testing it, and then shown in a test.

**Cause.** The server forgot a log only when it was deleted. A retired one just leaves the listing, so each new client that could not get it was told of a gap.

**Fix.** An order resets every watch, and the listing that follows forgets the logs that it does not have. That costs nothing.

**Test.** `TestRetiredChatIsNotCalledMissing`.
