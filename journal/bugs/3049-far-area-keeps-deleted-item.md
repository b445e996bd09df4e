# 3049. A far area kept items that had left it

**Fixed.** **Found** by a model testing home sites from outside, on real processes.

**Showed.** Two photos were edited, and then one was deleted and one moved. Another site listed both in their old area for good, and said `unreached` over a working link.

**Cause.** The base sends only what is in an area now, and the first edit had used up its promise.

**Fix.** Deletions go to every site. When an area's sum has not matched for 4 s, the site asks about each entry that it has there. That also mends entries which a courier has brought.

**Cost.** A question for each such entry, 64 at a time.

**Test.** `TestAnAreaLosesAnItemThatHasLeftIt`.
