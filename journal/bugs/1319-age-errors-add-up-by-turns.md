# 1319. Small errors of an age added up where devices started by turns

**Fixed.** **Found** by a model reading the journal (R2.12), and shown in the simulator. Two devices restarted in turn, each time with a clock 0.7 s further back. After 24 starts an age was 8 s short, and unmarked.

**Cause.** A difference of under a second from a neighbour's measured age is [not corrected](354-restarts-shrink-ages.md), and the age was then called measured too.

**Fix.** That difference is added to the neighbour's [blur](1276-age-by-custody-has-no-blur.md). Once the sum may pass the promise, the age keeps the mark of a guess.

**Cost.** After such a start, notices of young versions have up to 3 more bytes.

**Left** of R2.12, and not tried: [neighbours that have measured only younger versions](313-age-stays-short-after-many-starts.md), and [a guess of 1 ms](463-young-age-after-damage.md). The board without a clock was [bug 1049](1049-lower-bound-hides-guess.md). In bugs 260 and 294 the age is a client's word.

**Test.** `TestSmallErrorsDoNotAddUpWhereDevicesStartByTurns` failed before.
