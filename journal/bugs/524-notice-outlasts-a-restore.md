# 524. Readers are told of a displaced version that has been restored

**Found** by a model testing on real processes. d3c70b5 has it too.

**Showed** when a wiped owner deleted an item that it knew only by news, and then restored it from an export. No device held the displaced version any more, but the notice stayed.

**Cause.** Only the holder that erased the body cleared the notice, and it could do so before it had heard of one.

**Fix.** The owner clears it when it saves a restore that descends from that version.

**Test.** `TestRestoringADisplacedVersionEndsItsNotice` in `internal/custody`.
