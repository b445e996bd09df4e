# 871. Backups in doubt are reported as on offer

**Fixed.** **Found** as [16 violations of Converged](../region.md) among 3,200 processes, all of pinned versions on devices in doubt.

**Could they be served or sent?** Reads, the exchange and links all ask `doubts`, which makes no exception for pinned versions. Only a repair begins to send one, and only if it has no partner ([bug 49](49-doubt-sends-backup.md)).
Yet a device told the lab that it would serve and send every one. The run's records cannot show that those 16 items were in doubt and had partners, so only another run can clear them. [One with the fixes](../region.md#the-second-answer-no-and-the-run-is-void) had no violation, but is void.

**Options.** To report them as gone, like other copies, would look like lost backups. To have the checker excuse devices that answer `catching-up` would hide a last copy that really is sent.

**Fix.** A holding has the state `withheld`, which is decided by the function that decides the sending. The checker does not take it to be on offer, and flags any answer that comes from one.
It still flags a withheld version a minute after its deletion, and an outdated one with no partner.

**A transfer that is under way went on.** Doubt ends the placement, but the taker pulls until its reservation lapses, and the exchange answered a pull without asking about doubt.
`TestDoubtEndsAHandoverThatIsUnderWay` hands 250 KB over a link that loses 7 pieces in 8. On 9 of 12 seeds, pieces left for 1.8 to 10 s after reads were first refused.
Doubt can begin as little as 5 s before the promised minute ends. In that story it begins about 19 s before, so no run showed the minute passed.
By reading, a link over IP had the same gap: `canSend` let any request of the class `Written` pass.

**Its fix.** Before every piece, the radio and the links ask `withholdsBackup`. That uses the rule by which placements end and holdings are reported, so a write and a last copy still go.
A chunk goes by its large version. To ask `doubts`, as for readers, would have stopped repairs of last copies. To refuse only new pulls would have let a begun stream run to its end.
No story has doubt begin in the middle of a transfer by link, or of one in chunks.

**Left.** `/v1/copies` still lists all pinned versions, since programs count holders by it.

**Tests.** `TestABackupInDoubtIsNeitherServedNorSentAndBreaksNoPromise`, `TestABackupInDoubtIsNotSentToAReaderThatAsksForIt`, `TestDoubtEndsAHandoverThatIsUnderWay`, and the doctored records in `internal/lab/check/liveness_test.go`.
