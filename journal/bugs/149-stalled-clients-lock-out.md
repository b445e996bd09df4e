# 149. Stalled answers and idle connections lock out every command

**Found** by a model testing real processes from outside.

**Showed** with 64 clients that stopped reading a listing, and with 1,100 idle connections under a limit of 1,024 files.

**Cause.** Answers had the deadline of the longest wait, over 5 minutes. The bound on connections ignored the limit on files.

**Fix.** Each part of an answer has 30 s. When no slot is free, the request that has waited longest for its client, for at least 1 s, is cut off; that covers stalled uploads too. Connections get at most half of the files.

**Cost.** A slow but sound transfer can be cut off while all 64 slots of its kind are taken. Reads of items have 1,536 slots, and only the 30 s.

**Test.** `TestStalledRequestsGiveWayToOthers` in `internal/api`, and `TestIdleConnectionsLeaveANodeFilesToOpen` in `internal/fieldtest`. They failed before the fix.
