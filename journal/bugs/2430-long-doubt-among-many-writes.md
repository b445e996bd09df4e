# 2430. Among many writes, whole crews refuse reads for over a minute (open)

**Found** in the records of `cairn lab sim edits --seed 9401`, which has 640 devices and 23 writes a second. No promise broke. Reads are refused as `catching-up`, and `older=ok` serves what is held.

| When | Who | Refused |
| --- | --- | --- |
| 255 to 385 s, as crews gather for the first rally | Up to half of the 40 crews at once | 10 to 80% of their reads. From 270 to 300 s, 19% of all reads in the district |
| 1,355 to 1,460 s | Three crews, and then six | 10 to 40% of their reads |

The first comes before scoring begins, so the report shows only 0.34%. The known bursts at a merge last 8 to 15 s.

**It may be new.** From 240 to 360 s the release 8756eff2 missed 46.7% on the same seed, and this build 50.1. The release's run was stopped early, so its reasons were not seen, and one seed may be luck.

**At first it was not traced.** A crew refuses a steady share of its reads, which looks like [claims](../claims.md) that have widened from owners to lots and are renewed. That is a guess. Six crews showed next to none of it on two seeds.

**Test.** None but that run. Count `catching-up` in its `history.csv.gz` by crew and by 5 s. [The comparison with the release](../many-writes.md) has the rest.

## Traced

We played the first 300 s of that seed again, at c2d1f1be. Every 5 s each device logged its ripe claims, and its gaps of over 30 s. It refused 6,629 reads in doubt, in bursts at 140 to 170 s, 195 to 215 s and 245 to 275 s, each on 30 to 146 devices.
The long burst above did not come before the run was stopped. **Nothing was changed.**

| Question | Finding |
| --- | --- |
| Whose evidence is it? | Another device's, in 1,057 of 1,073 looks at a device in doubt |
| How many claims? | A few at a time, and mostly on over 20 of the 32 lots |
| Which gaps last? | Of 22 looks at one that had been open for 25 s, 20 had a link below 0.5, and in 16 the neighbour had been silent for 13 s or more. In 12 no lot had been cleared |
| Do claims widen from owners to lots, as we had guessed? | Not in those that we looked at. They begin wide, and some narrow later |

So the usual source is a neighbour that is heard for a few seconds at the edge of the range, and then no more. Among so many writes its catalog differs, and no tally crosses in that time.
By the code, unanswered calls show that it has left only while the hushes are kept, which on such air they are not. Its claim then ripens on all owners.

One burst was of another kind. From 150 to 170 s, 33 devices had claims on two others renewed, up to an age of 70 s, though no device had a gap to either of over 30 s. Any young gap to a claim's subject renews it. We did not find out whether that news was truly still lacking.

**Next.** Have a gap's first call carry a tally, so that a short meeting leaves a narrow claim. Taking silence for departure is no way out, since a drowned neighbour is silent too.

## Traced again, with the long burst

`edits --crews 40 --seconds 400 --seed 9401` shows it under both builds. **Nothing was changed.**

| `catching-up`, % of reads, from second | 140 | 160 | 180 | 200 | 220 | 240 | 260 | 280 | 300 | 320 | 340 | 360 | 380 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 68afbae6 | 2 | 0 | 0 | 0 | 0 | 0 | 3 | 8 | 18 | 31 | 18 | 5 | 1 |
| main, soon after 6076df16 | 0 | 5 | 2 | 1 | 6 | 6 | 5 | 13 | 17 | 29 | 27 | 25 | 8 |

We played the second again to 342 s. Every 4 s each device in doubt logged its ripe claims, and looked into each subject's memory for the versions that it lacked, among that one's last 4,096 changes. Some looks were lost to lines that ran together.

| Seconds | Looks | All that its claims are about had come | It had a claim on a link that works one way | Its own evidence |
| --- | --- | --- | --- | --- |
| 160 to 200 | 860 | **860** | 0 | 0 |
| 212 to 270 | 3,081 | 282 | **2,841** | 0 |
| 280 to 340 | 2,988 | 854 | 218 | 6 |

**In the whole run only one look found a gap that counted and was over 36 s old.** So claims are kept alive by young gaps, for up to 100 s, and there are two kinds.

- **The news has come, and nobody can show it.** In the long burst a dozen claims stood at once. Of the 25 that we listed, 21 were on average about news older than any that their holders lacked, though most devices also had one that was true. We think that a device which has taken all of a subject's old news cannot prove so once they have parted: the subject lacks more of its changes than the quoted digest reaches.
- **One claim on a link that worked one way put 250 devices in doubt for a minute,** though no radio was faulty. Its news was truly lacking, up to 160 s of it. By the code, any new link on which the subject has not yet heard its neighbour renews such a claim for 24 s, however long that link is. 68afbae6 has the same rule, and no such spell on this seed.

**Next.** Let no link renew a one-way claim if positions show it to be too long and it is not heard well. Quote a subject's state of the claim's time with a wide digest, and not only its last one. Both touch Converged, and a trial takes 40 core-minutes, so neither was tried.
