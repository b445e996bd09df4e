# 871. Backups in doubt are reported as on offer

**Fixed**, but for `/v1/copies`. Found as [16 violations of Converged](../region.md) among 3,200 processes, all of pinned versions on devices in doubt.

**Could they be served or sent?** Reads, the exchange and links all ask `doubts`, which makes no exception for pinned versions. Only a repair sends one, and only if it has no partner ([bug 49](49-doubt-sends-backup.md)).
Yet a device told the lab that it would serve and send every one. The run's records cannot show that those 16 items were in doubt and had partners, so only another run can clear them.

**Options.** To report them as gone, like other copies, would look like lost backups. To have the checker excuse devices that answer `catching-up` would hide a last copy that really is sent.

**Fix.** A holding has the state `withheld`, which is decided by the function that decides the sending. The checker does not take it to be on offer, and flags any answer that comes from one.
It still flags a withheld version a minute after its deletion, and an outdated one with no partner.

**Left.** `/v1/copies` still lists all pinned versions, since programs count holders by it.

**Tests.** `TestABackupInDoubtIsNeitherServedNorSentAndBreaksNoPromise`, and four doctored records in `internal/lab/check/liveness_test.go`.
