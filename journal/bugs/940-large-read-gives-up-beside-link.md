# 940. A large read gave up while its chunks were crossing a link

**Fixed.** **Found** in [the newcomer's trial](../newcomer.md). With two links of 400 kbit/s through a base, `cairn get` of 1.1 MB ended after 5 s with "No device in reach answered with a copy", in 2 of 2 first reads.

**Cause.** A read with no `wait` lasts while pieces come. But a chunk crosses each link whole before it goes on, so only a link's own end sees its pieces. A usual chunk takes 2 s a link at that rate, and 30 s at 32 kbit/s.
The story of a large body on a link gave its read three minutes, and so hid that.

**Rule now.** A read counts as moving for a minute after its start or its last chunk, if a link is expected to bring the item, or chunks have come although its owner is not heard of by radio.
With only the first condition, 3 of 20 seeds failed: the reader's estimate of its radio link to the van had dipped.

**Cost.** If the far holders have gone, such a read is refused after a minute, not 5 s. One that names its `wait` ends as before, but says `channel-busy` meanwhile. Nothing more is sent for a given wait.

| Option, judged on paper | Against |
| --- | --- |
| Each link's end tells the next what is arriving | Exact, but takes new messages on both the link and the radio |
| Relay pieces through a link's end as they come | It would also be quicker, but a link carries plain bytes and the radio coded pieces |

**Second fix.** A reader that was not beside the van still waited only 5 s for its first chunk (R3.13). States now say for how much longer a link's end counts as working, up to 30 s, and pass that on (`news/link_word.go`). With that word, a reader waits as one beside the van does. It costs three bytes a state at a linked site.
`TestALargeReadThreeHopsFromASlowLinkWaitsForItsFirstChunk` failed on 4 seeds of 4, and passes on 30.

**Left.** A reader waits a minute for each chunk. Reading again goes on from there.

**Tests.** `TestALargeReadBesideASlowLinkWaitsForItsChunks` and `TestALargeReadBesideALinkEndsOnceNothingCanCome` pass on 40 seeds. The first failed before.
