# 1387. Each TAK chat message is an item for good (open)

This is part of the remnant R3.15, which a model found by reading the manual.

**Shows** only in a long incident: at one message a second, chat alone fills the catalog's 500,000 items in six days, and new items are then refused.

**Cause.** Each message has its own uid, and no name ever leaves the catalog.

| Option, judged on paper | Against |
| --- | --- |
| Many messages in one item | Programs read a message as `tak/UID`. Each new one would also put the earlier ones out of reach until its version has come |
| Use the names again, or delete old messages | A client that connects later is promised them all |

None was built.

**Test.** `TestChatDoesNotTakeAnItemForEachMessage` in `internal/tak` is marked.
