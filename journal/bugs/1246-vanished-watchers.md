# 1246. Watchers that had left Wi-Fi range kept their places

**Fixed.** **Found** by a model testing the clients from outside.

**Showed** as "already has 64 such requests open" for `cairn watch`, 90 s after the machine of 64 watchers had vanished.

**Cause.** A heartbeat fits the socket's buffer, so no write ever waited. Bytes that are not acknowledged also switch TCP's keep-alive off.

**Fix.** Each second the API asks the kernel which clients have left three resendings or two probes unanswered. Such a one gives way to any request that needs its place, and is dropped after 30 s of silence.
`TCP_USER_TIMEOUT` was not chosen: by its manual it also ends a client that is there but slow to read, though the rest of its answer is in the kernel and takes no place.

**Cost.** One system call a second for each open connection.

**Test.** `TestVanishedWatchersGiveWayToOthers` and `TestVanishedWatchersAreDroppedAndQuietOnesAreNot` in `internal/api` fail without it. The first script and its control now pass.
