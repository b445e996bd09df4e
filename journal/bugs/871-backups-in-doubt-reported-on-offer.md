# 871. Backups in doubt are reported as on offer

**Open** for a transfer that is under way. Found as [16 violations of Converged](../region.md) among 3,200 processes, all of pinned versions on devices in doubt.

**Could they be served or sent?** Reads, the exchange and links all ask `doubts`, which makes no exception for pinned versions. Only a repair begins to send one, and only if it has no partner ([bug 49](49-doubt-sends-backup.md)).
Yet a device told the lab that it would serve and send every one. The run's records cannot show that those 16 items were in doubt and had partners, so only another run can clear them.

**Options.** To report them as gone, like other copies, would look like lost backups. To have the checker excuse devices that answer `catching-up` would hide a last copy that really is sent.

**Fix.** A holding has the state `withheld`, which is decided by the function that decides the sending. The checker does not take it to be on offer, and flags any answer that comes from one.
It still flags a withheld version a minute after its deletion, and an outdated one with no partner.

**A transfer that is under way goes on.** Doubt ends the placement, but the taker pulls until its reservation lapses, and the exchange answers a pull without asking about doubt.
`TestDoubtEndsAHandoverThatIsUnderWay` hands 250 KB over a link that loses 7 pieces in 8. On 9 of 12 seeds, pieces left for 1.8 to 10 s after reads were first refused.
Doubt can begin as little as 5 s before the promised minute ends. In that story it begins about 19 s before, so no run has yet shown the minute passed.
The fix would drop the errands of a withheld version in `nextErrand`. It has not been tried, and would redraw every run that has doubt.
By reading, a link over IP has the same gap: `canSend` lets a request of the class `Written` pass.

**Left.** `/v1/copies` still lists all pinned versions, since programs count holders by it.

**Tests.** `TestABackupInDoubtIsNeitherServedNorSentAndBreaksNoPromise`, and the doctored records in `internal/lab/check/liveness_test.go`.
