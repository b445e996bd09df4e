# 1387. Each TAK chat message is an item for good

**Showed** only in a long incident: at one message a second, chat alone filled the catalog's 500,000 items in six days. The TAK server also kept every message parsed, and a record of it for each client.

**Cause.** Each message has its own uid, and no name ever leaves the catalog.

**Fix.** A device appends chat and its receipts to a log, `tak-chat/HOUR/ID` (`apps/tak/chat.go`). The server keeps only the logs' names. A session reads the bodies from the device, an hour at a time, and keeps its place in each.

| Choice | Why |
| --- | --- |
| A new log at each start, under a random name | With one name for the hour, a device with an empty or old disk would write over its earlier messages |
| A new log at 64,000 bytes | Each version is a whole body to a new holder, and in the outbox |
| A new log after any failed write | That write may yet be saved, and sessions count on a log only growing |
| A prefix of its own | An earlier release, and the rules for displaced words, take everything under `tak/` for one event |
| Single items for a day after word of a device with no [vitals](../fleet.md) | An earlier release reads no logs |
| A session remembers its last 8,192 to 16,384 messages | A client that reconnects elsewhere may send one again. Remembering all would grow without end |

Using the names again, or deleting old messages, was rejected: a client that connects later is promised them all.

**What remains.** A device of an earlier release that the writer has never heard of, as at another site, shows logged chat only once it is upgraded. Programs that read a message as `tak/UID` must read the logs too.
A device that has dropped a log's last version, and has yet to get the next, gives a new client none of that log until then. The air that a message takes was not measured.

**Tests.** Those of `apps/tak/chat_test.go`. The first was marked, with 12 messages; it now has 150.
