# 1490. A put over a TAK client's item replaced nothing

**Found** by a model testing the clients from outside, on real processes.

**Showed** with no fault. A phone made a marker at one device, and another edited it at a second. `cairn put tak/UID` at the first then opened a dispute. A deletion left the marker, and a cancellation the emergency.

**Cause.** `put` keeps an item's type. The device took any type of the TAK server's form to say all already, and gave it no stamp, though it was made for another body.

**Fix.** Such a type is kept only if it describes the body. Otherwise the put gets the plain type of an event, with a stamp.

**Cost.** The type that is read back is not the one that was sent. `rm` of such a put now takes the event from every device that it was put on, as for any other. `TestAPutThatFailsItsConditionSetsNothingAside` had expected the other device's copy to stay, and now expects it gone.

**Test.** `TestAPutThatKeepsAClientsTypeReplacesWhatItsDeviceHad` in `internal/tak`.
