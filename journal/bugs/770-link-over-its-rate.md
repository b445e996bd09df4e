# 770. A link exceeded its rate by a sixth

**Showed** as 11,200 bit/s on a link with `--link-rate 9600`. The simulator kept the rate, since its path counted the same bytes as the link did.

**Cause.** The link paid for its own packets with their headers, but not for TCP's acknowledgements of the far end's. At that rate a packet is about 330 bytes, and its acknowledgement 52.
Nor did it pay for the handshake, of about 2,400 bytes each way. A device that was hung up on dialled again every second.

**Options.** The kernel's `SO_MAX_PACING_RATE` counts neither headers nor acknowledgements, and would queue news behind bodies. Reading `TCP_INFO` would also count what TCP sends again, but needs a way from the driver into the pace that no simulation plays.
Larger packets would waste less, but hold up custody's messages beyond the 0.4 s that they may wait.

**Fix.** Each segment that comes is charged an acknowledgement, and each connection its handshake. Connections are at least a handshake's time apart, at the lowest rate.

Two real nodes on loopback each sent the other 100 KB. These are the busier direction's bytes and segments from `ss -ti`, with 52 bytes of headers a segment, in bit/s:

| The worst span of | Before | After |
| --- | --- | --- |
| 5 s | 11,510 | 10,080 |
| 30 s | 11,220 | 9,680 |

What is left is the one packet at the span's end. The handshake itself still leaves at once, and is paid for by the silence after it. Segments that TCP sends again are not counted.

**Test.** `TestRateCoversTheHandshakeAndTCPsAnswers`.
