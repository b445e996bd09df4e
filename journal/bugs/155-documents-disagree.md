# 155. The documents disagree in twelve places

**Found** by a model that listed the promises of the brief and the documents.

**Showed** as pairs of passages that could not both be true.

**Cause.** Most were a promise beside a limit that a bug imposed. The rest were references that had not followed the manual.

**Fix.** Four passages were corrected: an age counts from the hand-over in the API's reference and in the Go package, `rm --help` names the displaced bytes that stay,
and convergence no longer says that the air carries all news. Seven pairs, on dated repeats, stalled cards, `restore`, discards, partners, long lists of writes and final 504s,
no longer disagree since other fixes rewrote one side. Only the passages were compared, not the behaviour.

**Still open.** Each of these would need a weaker promise, or a fix:

- Floors follow a client from device to device, but a browser keeps the page's for each address apart.
- A fault never costs a right answer, but the same page lists what several faults at once can do.
- Every reader is told of a displaced version, but only of about 6,000.

**Cost.** None.

**Test.** None: these are words.
