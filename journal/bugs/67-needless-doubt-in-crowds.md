# 67. Slow news and needless `catching-up` in a crowd, and false `channel-busy` after a start

**Found** by a model that read [the journal](../doubt.md).

**Showed** on the gathering of `TestNewsKeepsUpBesideBulkSenders`: 320 devices, 220 neighbours and a merge. A notice took 43.7 s. A seed fails if one takes over 40 s, or any device is in doubt.

**Cause.** Traces of the slowest devices showed three.

- One went on asking a neighbour that it had come to hear badly, while dozens of better ones had the news.
- One in a noisy place lost most full frames, and so most sketches. Its question's digest did not reach back to what it lacked.
- One at the crowd's edge could call only every 10 s, so a gap to a neighbour that it no longer heard stayed open past 40 s.

**Fix.** An unanswered question goes to a far better link. A device that is late asks with the widest digest. Where calls are that rare, a stale gap to no more mass is left to the others, as it is inside a crowd.

| Code | Seeds | Over 40 s | Needless doubt |
| --- | --- | --- | --- |
| Before | 1 to 20 | 2 | 0 |
| A better link | 1 to 20 | 0 | 2 |
| And the edge | 1 to 24 | 1, of 78 s | 0 |
| And the widest digest (kept) | 1 to 24 | 0 | 1 |
| The same, with quotes encoded a little differently | 25 to 48, not used before | 0 | 1 |

**Cost.** A late question grows by 64 bytes, and whoever hears it solves for a wider digest.

**The rest.** An alarm went on ageing for 12 s beyond its last renewal, so one that was answered at about 30 s still caused doubt.
Since [421](421-islands-refuse-current-copies.md) there is no alarm before its origin is in doubt. On seeds 1 to 12 no device then doubted, and the slowest notice took 36 s.

The false `channel-busy` did not show in 432 reads in the 12 s after a start, with holders near, far and absent.

**Test.** The gathering now passes. `TestAnIdleChannelIsNotCalledBusyAfterAStart` guards the other half. `TestNoAlarmOutlastsItsCauseInAGathering` passes.
