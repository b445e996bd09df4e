# 1373. Reads on a link starved large writes, repairs and reads

**Fixed.** **Found** by a model testing links from outside. While four clients kept a link of 1 Mbit/s full, a base's photo of 500 KB stayed on one device for all 150 s that were watched. A read of one was refused for as long.

**Cause.** Every chunk ranked below every waiting read, so that a large version would not hold reads up for minutes.

**Fix.** Once reads have had the link for 5 s on end, chunks that somebody waits for get every other byte, those of writes and repairs first (`uplink/chunks.go`). The tester's three cases now take 10 to 15 s.

**Cost.** On such a link, reads get half of the rate meanwhile, and more of them miss.

**Test.** `TestChunksGetAShareOfALinkThatReadsKeepFull` failed before.
