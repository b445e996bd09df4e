# 3104. A slow base shrank every link

**Fixed.** **Found** by a model that looked for the causes of the collapse of 5,009 processes.

**Showed** with a base that was stopped for 1.1 to 1.7 s at a time, and ran for 0.15 s between. A van then sent 3,000 bytes a second over a path of 64,000 at 68afbae6, and 26,400 at a91369f5.

**Cause.** There were two. An acknowledgement said how long its packet had waited only from when the core saw it, so the wait for the process counted as a queue on the path.
And a stalled end acknowledges a whole window at once. The sender then sent the next at once, which did queue, so the window shrank to what the path carries in 0.4 s.

**Fix** (`uplink/pipe.go`, `tunnel/tcp.go`). The kernel says when a connection's last bytes came, and the wait counts from then. That is a true lower bound, so round trips and ages stay right, and the format is unchanged.
A window that was acknowledged late is spread over two thirds of the time that it took. The van now sends 57,700 bytes a second.

The shrinking was also all that relieved a base that was short of time. So a device whose turn has taken over 0.4 s now asks, for as long again, for no body that can wait (`Overworked`).

| Stalls of 1.4 s and of 3 s, in the test's model | Bytes a second | Longest queue, s |
| --- | --- | --- |
| The kernel's time alone | 22,100; 11,000 | 0.5; 0.5 |
| Spreading alone | 60,800; 49,900 | 1.1; 2.8 |
| **Both** | 58,900; 45,300 | 0.4; 0.4 |

**What failed.** An earlier trial flagged late acknowledgements and ignored their delay. It reached 36,700, and needed both ends.
Spreading every late window slowed links of 9.6 kbit/s, which acknowledge several packets at once anyway: filling an empty base over four of them took 140 s in place of 120. Windows of under 4,000 bytes are now left alone.

**Cost.** One more system call for each packet, which is 0.2% of a core on a base with 39 links. The wait is reported only by an upgraded end, and only an upgraded sender spreads.

**Tests.** `TestAFarEndThatStallsShrinksNoLink` fails without either half. `TestAConnectionKnowsHowLongWhatWasReadHasWaited` and `TestAnOverworkedBaseTakesNewsAndReadsBeforeItsFill` cover the rest.
