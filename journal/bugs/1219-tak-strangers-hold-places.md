# 1219. Idle connections without a certificate could hold all 64 TAK places

**Found** by a model testing TAK from outside, by reading the code.

**Showed** only in the test below.

**Cause.** A connection took its place before its handshake, and kept it for 30 s.

**Fix.** The listener hands on a connection only after its handshake. Of 128 that are yet to end theirs, the oldest is closed for the next. The port for packages has the same listener.

**Test.** `TestIdleStrangersTakeNoPhonesPlace` in `internal/tak`.
