# 592. At 250 kbit/s a whole crew can starve behind a slow write

**Fixed.** `TestThePromisesHoldAtTheSlowestRate` failed at 84b4d78b: one device missed an item of 11 KB for 160 s. It passes at 41c813dd, but only because other fixes changed the run. Its seed was then played beside others:

    cairn lab sim small --rate 250k --seconds 420 --measure-from 120 --seed N --out DIR

| Build | Seeds | With a `starved` breach |
| --- | --- | --- |
| 92606ff5 | 3 to 14 | none |
| just before acb8f9ee, which pins in a second crew | 5 and 8 | 5 |
| 84b4d78b | 3 to 10 | 3 and 8 |
| about 41c813dd | 3 to 14 | 5 and 8, with 10 and 12 devices |

Two in twelve against none does not prove that the later builds are worse.

**What a trace shows.** The doubling of [311](311-stragglers-starve-in-storms.md) works: each reader's want is worth thousands of reads, and is told. On seed 8 the holders are members of the readers' own crew. From 4 s to 90 s a member's unconfirmed write takes most of the little air that the crew gets, in bursts of a piece or two, and the item gets a piece now and then. It arrives at 130 s, 10 s too late. Why the write crawls was not traced.

| Guess | Test | Result |
| --- | --- | --- |
| A pause in the reads ends the doubling | the trace | Wrong: it stays at its cap |
| Sharing by worth | the build before it | Seed 5 fails there too |
| Placing with no deadline keeps the voice | rank it below copies always | Seed 8 passes, and seed 5 still fails |

**Cause.** On seed 8 the item takes about 105 pieces, and the crew stands among others and gets a frame in five to ten. The unconfirmed write has its voice for a minute. After that, the item is broken off whenever copies pause, and shares the air with strangers' copies. No worth can mend that: a copy stays a copy, below every other class, and cannot ask for room.

**Fix.** A starving read is a need. Once an item has been missed beside a holder for a minute, and once for every 2 KB, it goes ahead of all placing that can wait, and copies within two hops leave it the air. Writes, news and repairs still go first. That replaces the doubling.

**Result.** None of the seeds 3 to 14 has a breach. Miss on seeds 5 and 8 went from 67.9 and 55.6% to 66.6 and 55.8, and writes saved in 5 s from 72.6 and 86.0% to 69.4 and 86.0.

**Test.** `TestNoCrewStarvesBehindASlowWrite`.
