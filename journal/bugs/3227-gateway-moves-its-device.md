# 3227. A TAK gateway moved its device to a stranger's position

**Fixed.** **Found** by a model testing TAK from outside. A victim was recorded 20 km off, where a boat was.

**Cause.** A client's first report is taken for its own. That went on after a second uid had shown it to be a gateway.

**Fix.** From then on the first is a track like the others, unless it has no position. The device goes back to the last position of another client.

**Cost.** A gateway that reports itself first with a true position no longer gives that to its device. A gateway whose first report comes alone moves the device until its second, or, with no other client, until that position lapses.

**Test.** `TestAGatewayDoesNotMoveItsDevice`.
