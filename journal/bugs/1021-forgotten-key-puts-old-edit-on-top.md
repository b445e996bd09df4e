# 1021. After a restart and 16,384 other requests, an old queued edit erases its correction

**Found** by a model testing the order of writes from outside.

**Showed** on a lone device that queued an edit, restarted, refused 16,500 readings, and queued a correction.

**Cause.** The oldest receipt went, though its write still waited, and with it the item's count of tickets. The correction's count began at 1 again, and counts rank the tickets of different runs.

**Fix.** A receipt that is still needed stays, beside the last 16,384: that of a waiting write or of the one that it follows up, of a version that is on the disk or on top, and the day's last that went over a forgotten version. An item's count begins anew only once it has no receipt at all.
Each new receipt has two of those that were kept looked at again, so they do not pile up.

| Option | Why not |
| --- | --- |
| A second kind of note for each item | The receipt of its last version has all that, and every lookup already finds it. |

**Cost.** One receipt, in memory and in the log, for each own item.

**Tests.** `forgetting_test.go` in `internal/outbox`. `TestQueuedEditsKeepTheirOrderAtRandom` there draws pipelined and paused arrivals, restarts and floods of keys; 8 of its 100 seeds fail if no receipt is kept.
