# 3300. A burst of TAK chat came out of order at a log's end

**Fixed.** **Found** by chance failures of `TestChatDoesNotTakeAnItemForEachMessage` in CI, and 3 times in 45 on real processes.

**Cause.** A device's chat is a run of [logs](1387-chat-fills-the-catalog.md), each an item, and bodies come in any order. A session passed on whatever it could read. It also sorted by the phones' times, so a clock that was put back changed the order within one log.

**Fix.** A log's name says which log it follows, and with how many bytes that ended: `HOUR/ID.LAST.BYTES`. A new run follows the device's youngest log. A session holds a log back until it has passed that end, or has told its client that chat is missing. Times only merge the messages of different writers.

| Option, judged on paper | Against |
| --- | --- |
| Order the logs by their ages | The news of a log's last version can come after the next log's body, and then nothing shows that an end is missing |
| Put the link in the type | It would travel with every message's notice |
| Wait for the end for ever | One log that is out of reach would silence its device |

**Cost.** 19 bytes in a name. A message that follows missing chat waits 10 to 20 s, once for each gap and client. After a start, one that follows a deleted or retired log waits 6 s. Logs of 68afbae6 name nothing, and come as before.

**Tests.** `TestChatWaitsForTheEndOfTheLogBeforeUntilItsClientHasBeenTold` and `TestOneClientsChatKeepsItsOrderThoughItsClockIsPutBack`.
