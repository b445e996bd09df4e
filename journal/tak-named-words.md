# A TAK word replaces only what its writer named

**Problem.** Cursor on Target has no way to say what an edit was made over. The server inferred it: from a client's clock as its reports showed that, from its earlier connections, from later reports, and from the assumption that unnamed clients are one. Each guess had a case that erased a warning or brought back an old word (bugs 1298, 1301, 1339, 1494 and 1499), and each earlier fix refined its guess and left a marked test. Three of those entries proved that no fix exists. The proofs hold only while no needless dispute is allowed.

## The rules, and what each deleted

| Rule | Ends | Deleted |
| --- | --- | --- |
| Another's word is replaced only if it had reached the client on this connection, and the new one is dated after that, and within 5 s of the device's clock | 1339 | `hindsight.go`; the clock's leaps; the guessed clock of unnamed clients; the answer to a notice as proof of a clock; the second of grace for whole seconds; all memory of earlier connections |
| Across devices, a client's own words are ordered only by measured ages over 4 s apart, and only if all clocks agree | 1298, 1642, 1643 | the second rule for own words in `seen.go` |
| A word takes over an item only from its own client | 1499 | `trace.go` |
| Unnamed clients replace nothing unseen | 1301 | the one assumption |
| `rm` is refused if the event would stand as before | 1494 | |
| A client is sent its own word if it was last sent another | 1603 | |

The memory of earlier connections only served words that had waited, and those are now over 5 s old or nearly so.

## Choices

**Whose clock.** Comparing only with the device's clock would let a phone that is 4 s fast erase a word that it had not yet been sent. Comparing only with its reports believes a backlog. So the word has to be later by both. What remains is a phone that is fast by just as much as all its events are late, to within 5 s. It sends the same bytes as a right one.

**A wrong clock cannot settle a dispute.** Before, a second edit after the chat message did. But two edits in a backlog can be as far apart as the message needs, so that was one more guess. The message now says by how much the clocks differ.

**A feed that connects for each event.** The options were judged on paper.

| Option | Verdict |
| --- | --- |
| A plain dispute | An item for each update, a chat message to every phone for each, and no way to delete a marker |
| Keep the last 8 | A warning from another script is gone 8 updates later |
| Keep 8, and drop the one whose text is most like the new, numbers aside | Chosen. A feed pushes out its own words. It is a guess, but only about which to drop once one has to go. A ninth differing word did erase one, until [1640](bugs/1640-needless-tak-disputes.md#a-feeds-ninth-word) |
| Let its cancellation end an emergency | It may be another script's. A sensor has to report itself for that |

Its deletion does take a marker off the phones, while the chat message and the page's map keep the marker.

**A program's put** cannot choose another item. So the client's word that it goes over first leaves a deletion in a further item, with the client and times in its type. That needs no body, and the client's next word takes that item. Two phones and a program that take turns stay within three items.

**The price of one item for each client** is that `tak/UID` can be outdated while `tak/UID%0D2` stands, as another device's item always could. The map and `/v1/features` have what stands, and `rm` names the item.

**Earlier items.** Deleting the traces outright would have brought back the words that stored traces replace. Asking for measured ages would have done the same to cancelled emergencies, since an upgrade restarts the devices. So new words mark a client's latest with `+`, and those with `!` are read as before (`cot/earlier.go`). An item with a trace is never written over without leaving that behind. `TestItemsOfTheLastReleaseStillReplaceWhatTheyDid` has types that 8756eff2 made.

**Wrong guess.** The first fix of 1642 distrusted every word that was ahead of its phone's reports. A report that has waited makes each live word look so, and the test of bug 1336 caught that. A date that agrees with the device is now believed.

[Bug 1640](bugs/1640-needless-tak-disputes.md) lists the needless disputes. Their rate in the field is not known.

## Tests that were changed

All are in `internal/apps/tak`, but for the last row. Where the name has changed, the new one is given.

| Test | Change, and why |
| --- | --- |
| `TestTwoClientsWithoutReportsAreToldApart`, `TestABacklogThatIsCutOffReplacesNothingShownSince`, `TestAWordThatItsClientHasReplacedStaysSoAfterManyOtherClients` | The mark is gone, and they demand the exact map |
| `TestRemovingAnEarlierCopyOfAnEventThatWasPutAgainIsRefused` | It demanded that the `rm` take the event away. It now demands the refusal with the device's name, and that an `rm` there works |
| `TestAProgramThatConnectsForEachEventDisputesNothing` | Deleted, since it demanded bug 1301. The three tests of `feeds_test.go` take its place |
| `TestClientsWithoutReportsAreToldApartByTheirCertificates`, `TestAClientWithoutAReportReplacesNoWordThatCannotBeItsOwn` | The gate keeps both words, and the later is shown (1301) |
| `TestAPhoneDisputesItselfOnlyWhereTheAgesShowNoOrder`, `TestAPhoneCancelsItsEmergencyAtAnotherDevice`, `TestAPhonesWrongClockDoesNotOrderItsWordsAcrossASplit`, and `correctApart` | 5 s pass between a phone's words (1298). The first also demands the dispute for a quick edit. In the third, the slow phone's first word is its own (1339) |
| `TestTwoWrongClocksEndNoLaterEmergencyOnTheMapOrOnPhones` | The planted wrong ages pass for measured ones, since no others decide |
| `TestAPhoneWithAWrongClockIsToldSoAndCanDeleteOnceThatIsSet` | It demanded that a wrong clock can delete another's word. It now demands the dispute and its cause, and the deletion once the clock is right (1339) |
| `TestAnEditOfAFastClocksWordGoesOnTop` | The editor's clock is right, and still an hour behind the word (1339) |
| `TestWordsThatKnewNothingOfEachOtherAreBothShown`, `TestADisputedMarkerSaysSoUntilItIsEdited`, `TestItemsOfTheLastReleaseKeepTheirMeaning` | The settling word is dated when it is made (1339) |
| `TestAnEditThatHasWaitedForANewConnectionReplacesNobodyElsesWord`, `TestAReportThatHasWaitedDisputesNothingThatItsPhoneHasSaid` | Earlier connections count no more. The first demands the dispute, and that an edit settles it. In the second the words are the phone's own |
| `TestACancellationLongAheadOfItsPhonesReportIsDisputedUntilItIsSentAgain` | No word is judged again |
| `TestTheEditsInABacklogReplaceNothingShownSince`, `TestAWordThatABacklogHasDisputedStaysBelowAThirdClientsCorrection` | The third client waits for the chat message, since the backlog's word never stands. The maps are as before |
| `TestWhatIsMadeAloneOutlastsARestartAndArrivesLater` | The unnamed client is sent the emergency before it cancels (1301) |
| `TestEditsOnBothSidesOfASplitEndAsOne` | The later writer gets exactly one more event, its own (1603) |
| `TestAPutOverAClientsWordStaysTheSameVersionWhenItIsMadeUrgent` | It no longer waits for a trace's second |
| The stories of `property_test.go` and `roaming_test.go` | A wrong clock's word must now leave all but its writer's, and so must a program's. In the first, three clocks in five are right, and a phone is sent a word before it edits that |
| `TestTwoClocksThatErrAlikeEndNoLaterEmergency` in `cot` | The mark is gone |

`TestAcrossSplitsAPhonesWordGoesOnlyForItsLaterOneAndThenStaysGone` is new, and draws splits, wrong clocks, errors of age and guessed ages.

## The fine print

These details were in the manual until it was [rewritten](manual.md). They describe the build at 68afbae6.

### What stands

Any client may edit or delete any event. What it sends is a *word*, and each device stores its own clients' words. **A word replaces only its client's earlier ones, and those that its client had been sent when it was made.** Any others stay, as a dispute. A client is always last sent what stands, even if that is its own word.

| A word replaces | If |
| --- | --- |
| another's | that has reached its client on this connection, and the new word is dated after that, and within 5 s of the device's clock. So an edit that was made offline, or by a wrong clock, is disputed. **Set the clocks of phones and devices** |
| its client's own, from another connection | the client had reported itself on both, and all clocks give that order. Across devices the items' ages must too, measured and over 4 s apart |

In a dispute, clients get the safer word: an emergency, then a marker, then a deletion or cancellation. Of two alike, they get that with the later `time`. Its callsign is marked as disputed, and a chat message gives all the words. An edit or deletion by a client that has had that message settles it. Sending the event again unchanged does not, and a word whose body has not come stays.

**A program should report itself first, or stay connected.** A report is an `a-f-G-U-C` event with a `<contact>` that has a `callsign` and an `endpoint`, and its point may be 0,0. If the program connects for each event without one, nothing tells it from several programs, so its words dispute each other. The latest is shown, and a deletion takes the marker off the phones, but a cancellation ends no emergency. The chat tells of its updates every 10 minutes. Beyond 8 such words on one event, the oldest of those that differ only in numbers gives way. Beyond 32 differing texts of one kind the device refuses more, and says so in the chat and its log, until a client edits the event.

A client that has reported itself keeps its item, so a device's other clients get further items, such as `tak/UID%0D2`. So do the sides of a dispute, and a word that replaces more than the dozen that its type can name.

| Case | Clients get |
| --- | --- |
| A later word is known, but has not come within 3 s | the last one, marked as outdated in its remarks and callsign. For an emergency, also a chat message |
| A device has written over a word unseen, as after a lost disk | both as a dispute, since the holders of that displaced version save it as further items of their own. Also a chat message, until it is discarded |
| The device has neighbours, and has lacked news for 30 s | a chat message |
| `cairn rm` removes a word's item | a deletion, or the other side of a dispute. What the word had replaced stays replaced, and its copies go too. If the event would stand as before, `rm` refuses, and names the item and device that have it |
| A program puts an event as `tak/UID` | that event in place of the words with an earlier `time` whose bodies its device had, which the device names in the type as `;saw=`. An unchanged one settles no dispute, nor does the repeat of a write that was refused over 2 s before |
| An item was written by a release up to b5f928ba | that item in place of all words with an earlier `time` |
| A track is deleted | the deletion, until a report with a later `time` |

Stale times are given by each client's clock, as its own reports or pings show it.

The page's map and `/v1/features` have the events that stand, with their shapes and colours, and no lapsed track. Words that disagree are all there, with `cairn_disputed`.
