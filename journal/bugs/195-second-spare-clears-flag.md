# 195. A second spare signs what the first lost device wrote on top, without its flag

**Found** by a model testing the operator's tools from outside.

**Showed** when a spare was itself revoked and replaced, with no write by anybody.

**Cause.** To the third key both earlier ones were just revoked, so times decided, and the finder's write was the later.

**Fix.** A revoked key's version never outranks a higher one under another key.

**Cost.** Between two versions under one revoked key times still decide, since nothing tells a finder's write from the owner's. The later keeps its flag when it is signed again.

**Test.** `TestOneRevokedKeysWriteIsNeverSignedAboveAnothers` in `internal/history`. It failed before the fix. `TestALostDevicesWriteKeepsItsFlagWhenASpareSignsItAgain` shows the flag.
