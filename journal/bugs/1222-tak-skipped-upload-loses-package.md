# 1222. A TAK package that was sent after its deletion was on no device

**Found** by a model testing the clients from outside, on real processes.

**Showed** when one device removed a package during a split, and a phone of another sent it on. `missionquery` said 200, the phone skipped its upload, and the merge erased the only item. A deletion in the device's own outbox did the same.

**Cause.** Any held copy counted as the device's, even another owner's, and queued deletions were not looked at.

**Fix.** `missionquery` says 200 only for the device's own item, as its last waiting write leaves it. An offer of another owner's copy makes an own item of it. An offer with this device's URL for a package that it does not know is refused, with a chat message.

**Cost.** Each device that sends a package on saves it once more.

**Test.** `TestAPackageThatIsSentOnOutlastsItsFirstOwnersDeletion` in `internal/tak`.
