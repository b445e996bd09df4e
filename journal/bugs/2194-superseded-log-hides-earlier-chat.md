# 2194. While a chat log's latest version is away, a newcomer gets none of it (open)

No message is lost. **Found** on real processes, by [an outside check](../outside-check-of-fleet-and-starts.md). Five messages reached everybody. Their sender's crew left and added three, and a courier with no room brought the rest only the news of that.
A device that then joined the rest showed none of the eight, and said nothing, though two neighbours had the first five. It showed all once the sender was back. Those neighbours' own clients got the five throughout, also after a restart.

**Cause.** No device sends a version that it knows to be superseded, and each message supersedes its [log](1387-chat-fills-the-catalog.md). That withholds at most an hour's chat, or 64,000 bytes, of each device that is away.

| Option, judged on paper | Against |
| --- | --- |
| Send a superseded log | It is an exception to the third promise |
| Close a log after a few minutes | More names, and it only shortens the gap |
| Tell clients that chat is missing | It brings no message, but is cheap, and should come first |

**Test.** None.
