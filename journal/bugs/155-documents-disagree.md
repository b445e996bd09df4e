# 155. The documents disagree in twelve places

**Found** by a model that listed the promises of the brief and the documents.

**Showed** as pairs of passages that could not both be true.

**Cause.** Most were a promise beside a limit that a bug imposed. The rest were references that had not followed the manual.

**Fix.** Four passages were corrected: an age counts from the hand-over in the API's reference and in the Go package, `rm --help` names the displaced bytes that stay,
and convergence no longer says that the air carries all news. Seven pairs, on dated repeats, stalled cards, `restore`, discards, partners, long lists of writes and final 504s,
no longer disagree since other fixes rewrote one side. Only the passages were compared, not the behaviour.

**Still open.** Three promises say more than can hold. None is weaker than it was in the last release.

| Promise | Why no fix was found |
| --- | --- |
| Floors follow a client from device to device | A browser lets no page read what another address has stored. Sharing would need one address that every device serves, or a third that is always in reach. |
| A fault never costs a right answer | It holds of one fault. When every disk that knew an order is lost, nothing is left to tell it. |
| Every reader is told of a displaced version | Their number has no bound, and every table on a device must have one. It is about 6,000, and was 2,000. The holders list them all. |

**Cost.** None.

**Test.** `TestThePageNeverGoesBackAtAnotherDevicesAddress` in `internal/page` and `TestReadersAreToldOfEveryDisplacedVersion` in `internal/custody` are expected to fail.
