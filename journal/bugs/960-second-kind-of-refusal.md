# 960. A level device refuses reads that doubt would spare

**Fixed.** **Found** by CI: seed 2 of the black box broke `needless-doubt` three times. A device that had started and answered a read then refused three without a floor, over 17 s.

**Cause**, by the record and the code. The fix of [bug 41](41-three-rules-broke-once.md) refused such reads for up to a minute while any neighbour's first echo had shown news that had not come.
That was a second kind of doubt, which did not spare the owners lately heard from.

| Option | Old answers in 480 starts of bug 41's story, with a wait of 5 s | Needless refusals |
| --- | --- | --- |
| No fix of bug 41 (with a longer wait) | 125 | none |
| Refuse at the end of the wait | 0 | this bug |
| Answer 0.9 s before its end | 17 | none |
| **Answer at its end** | 5 | none |

We did not teach the check to excuse the refusals: they came in an ordinary run, while the story needs a sender in the last 5 m of the radio's range.

**Cost.** Those five old answers, which bug 41 has since ended. A read that has waited so has no time left to fetch, and misses unless its item is on the device.

**Test.** `needless-doubt` in `TestPromises`.
