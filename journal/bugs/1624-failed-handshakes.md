# 1624. A link that was down cost 152 MB a day

**Fixed.** **Found** by a model, with a far end that is stopped behind a port forwarder.

**Cause.** Only a handshake that succeeded had to be paid for. One that failed was tried again after a second.

**Fix.** Every call that is answered pays. After a hang-up, the next call first stays silent for a round trip and 200 ms, so a forwarder ends it before TLS has sent anything. That is 582 bit/s out and 569 back, or 12 MB a day, and status names the forwarder.

| Not chosen, on paper | Why |
| --- | --- |
| Paying alone | About 70 MB a day |
| Backing off to 30 s | A base that starts on an old disk waits only 15 s for those who dial it, and the promised minute allows 5 s |
| Letting the listener speak first | Every port scan would cost it a handshake |

A forwarder that hangs up only once it has read something still gets a handshake every 2.2 s, which is within the lowest `--link-rate`.

**Test.** `TestAFarEndThatIsDownBehindAForwarderCostsFewHandshakes`. Before, four calls in 3 s began four handshakes.
