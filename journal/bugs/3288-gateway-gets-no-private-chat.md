# 3288. A TAK program that reported itself and one other got nothing that was sent to it

**Fixed.** **Found** by a model testing the fix of [3227](3227-gateway-moves-its-device.md), which caused it.

**Cause.** A client whose first bytes showed a gateway was given no names at all.

**Fix.** It has the names of its first report. Only the position and the card are withheld. That costs nothing.

**Test.** `TestAGatewayGetsWhatIsForItsFirstReport`.
