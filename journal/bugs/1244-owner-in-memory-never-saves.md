# 1244. An owner in memory is never told "saved" behind one link, or beside a low battery

**Found** by a model testing the fix of [bug 1202](1202-owner-in-memory-saves-on-one-disk.md) from outside. That fix caused it.

**Showed** as a 504 for every write, though a van and the handheld beside it had it pinned. Beside one charged and one low device, it stayed on one disk.

**Cause.** The owner learned of a second holder only by radio. And that holder was sought as a third, which no low device takes.

**Fix.** A device tells a partner behind a link of each holder that it has found in its place. A low device takes the second disk's part if no other does.

**Cost.** One message on the link for each such version. If a busy link drops it, the write stays unconfirmed until the second holder's audit reaches the owner.

**Tests.** `TestAnOwnerInMemorySavesBehindOneLink` and `TestAnOwnerInMemorySavesOnALowDeviceIfThereIsNoOther`. The tester's script holds in both forms.
