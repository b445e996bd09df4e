# 318. Four real-time tests fail by chance

**Found** by CI, and by a model running those tests again and again under load.

| Test | Cause | Fix |
| --- | --- | --- |
| `TestNoMetricAppearsOnlyAfterTheStart` | By reading: its helper repeated a write without a key when the first try's 5 s ran out, so two were saved where it counts one. | The helper waits a minute. |
| `TestTheLiveMapAndTheReportCountTheSameIslands` | It gave the run 30 s to reach its tenth second, and a run's start waits for the disk. That is by reading: starting the browser first did not cure it. | It waits for up to 5 minutes. |
| `TestADiscardedWriteMayHaveLeftAndCanBeCorrected` | By reading: it gave a sync 200 ms before the kill. | It waits for an answer that needs the sync. |
| `TestAFrameHasLeftWhenTheKernelHasSentIt` | `tbf` saves up tokens while the sender waits for a core, so the next frame seems fast, which on real air it would not. | It measures at the highest priority. |

No assertion changed. The first has since passed 14 runs of 14, at loads of up to 1,000. Side by side under `-race`, at a load of over 100, the last failed 8 runs of 8 at a low priority, and none with the fix.

**Left.** `TestRunPlaysEveryFaultAndRecordsEveryOperation` and `TestPartDiesAndRejoinsWithItsDisks` in `internal/lab/emu` need restarted devices to serve within seconds of real time.
Under `-race` they passed 27 runs of 27 at loads of 100 to 200, three of them on one core, but failed with four copies of the package on one core. A higher priority for the lab only starved the test instead.
