# 1640. Needless TAK disputes, and two words that were lost

**No word is lost any more,** as the last section tells. The sections before it are the earlier reasoning.

**Open** are the needless disputes. They are the price of [named words](../tak-named-words.md). None loses a word, and one more edit by a phone with a right clock settles each.

| Case | What would end it |
| --- | --- |
| An edit of another's word that was made offline, or before its phone was sent that word again | A client that names what it edits. The mark in `_flow-tags_` would, if a real ATAK keeps it |
| Every edit of another's word at a device whose clock is over 5 s from the phone's | The same. The chat message says that the clocks differ |
| A phone's own words across a split, if under 4 s apart, or once no device has their measured ages, as after all were switched off. So an emergency that it cancelled beyond a split can return as a dispute | The device that sees the order could write it down, as a name |
| An ending that comes over 250 ms ahead of its phone's first report | |
| A program that connects for each event disputes itself, and cannot cancel its emergency | It has to report itself |

Also, `rm` is refused for a word that another has replaced, for as long as the event stands. Two devices that have the same event from phones that were apart each name the other, so that takes a deletion by a client or a put.

## A feed's ninth word

A device kept 8 words on one event from programs that never report themselves, and then dropped the one most like the new. So a ninth differing text erased one in silence. **Now the last word of each text stays.** Only an older one that is the same but for its numbers gives way. The 33rd text of one kind is refused: its sender is told, the log has the event, and the clients of all devices hear that the event may be outdated. `TestNoTextOfAnUnnamedScriptGivesWayAndOneTooManyIsRefusedAloud` shows that.

**What no rule can keep.** One script says "2 trapped", and others then say "N trapped" eight times on the same uid at the same device. Those are the very bytes of a gauge's readings. A gauge has to go on working in bounded room, so some reading has to go.

| Option, judged on paper | Against |
| --- | --- |
| Refuse every ninth word | Each gauge that followed the last release's manual would freeze at its eighth reading |
| Keep all | An item for each reading for good, and judging a subject takes the square of their number |
| Move what gives way to an archive | The same growth, and the word has left the map all the same |

**Cost.** A feed whose text is new each time stops after 32 events, until it reports itself.

## A clock that is fast by just as much as its events are late

Take two phones. One has a right clock, is sent a word at 12:00, and edits it at 12:01. The other is 2 minutes fast, and all that it sends, its reports and pings too, is held for 2 minutes above TCP. It made its edit at 11:59, unseen. The server gets the same bytes from both at the same moments, and the same acknowledgements. The protocol has no request that a client must answer, by which the delay could be measured, and no field that names what was edited.

So a rule that keeps the word for the second phone keeps it for the first, and then no client could ever edit or delete another's event, or settle a dispute. The mark in `_flow-tags_` would name the word only for a client that keeps it, and a deletion is a new event that has none. One prompt report on the connection ends the case, since the fastest reading of a clock counts.

## Whatever gives way is logged

A model that reviewed the open bugs pointed out that both arguments are about detecting the case, and not about losing the word. "An archive grows the same" assumed an item for each word, and chat's logs have since shown another way.

**Fix.** As a word takes another off the map, its device quotes that in a log, `tak-replaced/HOUR/ID`. That goes for a feed's readings, and for every word of another client that an edit or a deletion replaces. The 33rd text is no longer refused: the oldest gives way. The dispute's notice says where to look.

The numbers now only choose which word leaves the map first. Dropping the oldest whatever it says would take "GAS" off every phone for a gauge's readings, which `TestAFeedThatConnectsForEachEventLeadsInBoundedRoomAndErasesNoWarning` forbids.

**Failed.** Logging the events as they are. The map then drew a log that had one event, so a deleted route came back. A test of routes caught it.
Logging each copy of a word by itself, ahead of the edit, held that up for over a second where it replaced 20, and a test failed under the race detector. It is now one write, and goes first only where the edit takes that word's item.

**Cost.** One more write for each such edit, and for each reading of a feed that never reports itself. A marker that another client has deleted stays readable in the log.

**Tests.** `TestAWordThatGivesWayToOthersWithOtherNumbersIsLogged`, `TestAWordThatAnotherClientReplacesIsLoggedAndOnesOwnIsNot`, and `TestTheTextsOfAnUnnamedScriptStayAndOneTooManyPutsTheOldestInALog`, which replaces the test of the refusal.
