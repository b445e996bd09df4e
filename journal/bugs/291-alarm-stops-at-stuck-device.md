# 291. A reader behind a device that gets no news from either side ignores its alarm

**Found** by a model reading the alarm's code, and then shown in a story.

**Showed** as an old copy that was still served after two minutes, in a row of five whose middle device heard beacons but no notices.

**Cause.** A device takes up no alarm from one that lacks some of its own news, since that may be all that the other waits for. One that is stuck on both sides always does.

**Fix.** An alarm quotes the states of up to two neighbours that surely have more, from different sides. A device that cannot explain one by its own catalog for 8 s counts it as a gap of its own, raises the alarm, and passes the quote on.

**Rejected.** Taking up every alarm would let one drowned device stop its island.

**Cost.** An alarm grows by 20 bytes or more for each quote. Under a backlog, a device can doubt for a quoted neighbour that is merely behind itself.

**Test.** `TestAnAlarmCrossesADeviceThatIsStuckOnBothSides` and `TestAnAlarmCrossesTwoStuckDevicesAndEnds` in `internal/news`, on 100 seeds each, and `TestAReaderBehindADeviceThatGetsNoNewsServesNoOldCopy`. All failed before.
