# 108. 3,000 small notes take 100 s to repair on an idle channel

**Found** by a model testing real processes from outside.

**Showed** after the backup of 3,000 notes of 200 bytes was wiped. In the simulator the repair took about 60 s, of which the owner sent for 11.

**Cause.** Each item has its own handshake, and twelve were under way at once, however small. The time went in round trips and in waiting out lost frames.

**Fix.** Three bodies that fit in a frame count as one (`custody/repair.go` `load`). The most that can be under way is unchanged. The story now takes 34 to 43 s on 16 seeds.

**Cost.** More handshakes at once on a busy channel; that was not measured at 640 devices. A repair is still bound by items too: about 80 a second, so 5,000 take over a minute.

**Test.** `TestThousandsOfSmallNotesAreRepairedWithTimeToSpare` in `internal/lab/stories`, which failed before.
