# 780. Sums of an older version were gathered as the current one

**Fixed.** A whole `harbor --packs 4.4` counted 1,117 `versions_refused`. No wrong answer was given.

**Cause.** A sum names items, and its listener took each to be at the catalog's version. Where an edit's news had reached the listener but not the sender, the old version's pieces passed for the new one's, and wants counted as met.

The first guess, deltas of packed bodies, was wrong. In 600 s of `harbor --crews 12 --seed 8101 --packs 4.4`, all 34 refusals were whole older versions of 2 to 7 KB with the right checksum. Random bodies that are as small gave 39. Large ones seldom end before the sender has the news too.

| Option | Verdict |
| --- | --- |
| Count them under another name | The pieces would still pass for progress |
| A version number for each item of a sum | Makes every piece shorter |
| **One byte for all the numbers, in bits that the flags and the length left free** | Chosen. One mismatch in 256 is left to the signature |

Both of those scenarios now refuse none in 1,800 s. At about three frames each, the 1,117 were 20 s of air among 640 devices, so they do not explain that run's 8.1%.

**Test.** `TestSumsOfAnOlderVersionAreNotGatheredAsTheCurrentOne`.
