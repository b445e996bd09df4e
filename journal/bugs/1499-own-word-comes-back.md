# 1499. A TAK word that its own writer had replaced came back

**Found** by a model testing the clients from outside, on real processes.

**Showed** when a phone said "route safe" at one device, and "route collapsed" at another beyond a split. Anybody there then deleted, edited or resent the marker. After the merge "route safe" was back, alone after a deletion, and otherwise as a dispute. So was a cancelled emergency.

**Cause.** The second word replaced the first only by its client and times, in its type. The third went over that item, and could not name a word that it had never heard of.

**Fix.** A word keeps the client and times of the one that it is written over, and what that had kept (`cot/trace.go`). It replaces what they replaced, by the same rule.

**Its first form** told by the dates whether the first word had named the second, which failed after a fast clock's word. It now keeps the start of the id. It also changed the type of a put that was only made urgent. Another tester found both.

**Not chosen.** Leaving the second word its item: `tak/UID` would be outdated whenever two phones share a device. Nor a deletion in a further item for each client, which adds a write and an item for good to most such edits.

**Open.** A type has room for one or two such clients. If more others edit the marker at that device before the merge, the first word still comes back. `TestAWordThatItsClientHasReplacedStaysSoAfterManyOtherClients` is marked. A further item for just the clients that do not fit is left to try.

**Cost.** About 25 bytes of type for each client, which is room for five names. So a word takes a further item sooner.

**Test.** `TestAWordThatItsClientHasReplacedStaysSoWhateverFollows` in `internal/tak`.

**Closed** by [named words](../tak-named-words.md). The option that was not chosen is now the rule: a word takes over an item only from its own client. No trace is written any more, and the mark is gone.
