# 2194. While a chat log's latest version was away, a newcomer got none of it, and was not told

**Fixed, in that he is told.** The messages still come only with the latest version. None is lost.

**Found** on real processes, by [an outside check](../outside-check-of-fleet-and-starts.md). Five messages reached everybody. Their sender's crew left and added three, and a courier with no room brought the rest only the news of that.
A device that then joined the rest showed none of the eight, and said nothing, though two neighbours had the first five. Those neighbours' own clients got the five, and no word of the three.

**Cause.** No device sends a version that it knows to be superseded, and each message supersedes its [log](1387-chat-fills-the-catalog.md). That withholds at most an hour's chat, or 64,000 bytes, of each device that is away. The TAK server took no note of a log until it held a version.

**Fix.** Every 10 s a session compares what it has read with the latest versions in the catalog (`apps/tak/chat_missing.go`). One chat message names the devices whose gap has lasted since the look before. A device is named again only after all its chat has come. The notice's uid comes from the gaps, so it is the same on the next connection. Messages that are items of their own, as beside an earlier release, count too.

The session does this, and not the server, since only it knows that a read has failed, as of a version that was dropped after it was listed.

| Option, judged on paper | Against |
| --- | --- |
| Read with `older=ok` | The server does. That gives only the device's own older copy, and asks neighbours only for the latest |
| Send a superseded log | It is an exception to the third promise |
| Have a neighbour write the messages that it holds to a log of its own | The same, under another name. Deleting the log, or revoking its owner, would no longer reach them |
| Close a log after a few minutes | More names, and it only shortens the gap |
| Close a log whenever a device goes out of reach | Where crews keep moving that is an item for each message, which is bug 1387 |
| Tell after 3 s, as of an outdated marker | On busy air many bodies take longer, and each would put a notice in the chat |

**Cost.** A new client is told after 10 s, and one that is connected after 10 to 20 s. The notice may be about messages that are for other clients, since only the body says so.

**Tests.** `TestAClientIsToldOnceWhoseChatIsMissingAndGetsItWhenItComes` and `TestAClientIsToldOfAMissingMessageThatIsAnItemOfItsOwn` in `apps/tak` fail without the notice. The first is also marked for the messages that the newcomer lacks. Passing on the older log has not been tried.
