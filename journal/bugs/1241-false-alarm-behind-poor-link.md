# 1241. A false alarm stopped reads when a poor link turned good

**Fixed.** **Found** in simulated runs, while tracing [bug 773](773-one-straggler-stops-all-sites.md#the-false-alarm), which has the cause and the options.

**Cause.** A neighbour behind a poor link was never called, so its gap counted at its full age once the link was good.

**Fix.** It is called once its frames have brought no state for 20 s, and its silence counts for nothing (`news/call.go`).

**Cost.** More calls over poor links.

**Tests.** `TestALinkThatWasPoorAtBothEndsTurnsGoodWithoutAnAlarm` and `TestUnansweredCallsOverAPoorLinkExcuseNoGap`.
