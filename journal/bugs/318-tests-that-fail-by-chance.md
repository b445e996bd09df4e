# 318. Three real-time tests fail by chance

**Found** by CI, and by a model running those tests again and again under load.

| Test | Cause | Fix |
| --- | --- | --- |
| `TestNoMetricAppearsOnlyAfterTheStart` | By reading: its helper repeated a write without a key when the first try's 5 s ran out, so two were saved where it counts one. | The helper waits a minute. |
| `TestTheLiveMapAndTheReportCountTheSameIslands` | It gave the run 30 s to reach its tenth second, and a run's start waits for the disk. That is by reading: starting the browser first did not cure it. | It waits for up to 5 minutes. |
| `TestADiscardedWriteMayHaveLeftAndCanBeCorrected` | By reading: it gave a sync 200 ms before the kill. | It waits for an answer that needs the sync. |

No assertion changed. The first has since passed 14 runs of 14, at loads of up to 1,000.

**Still open.** `TestAFrameHasLeftWhenTheKernelHasSentIt` measured 660 kbit/s for 500 in 1 of those runs, at a load of about 400. That is not traced.
