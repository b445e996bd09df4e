# 810 to 814. TAK packages beside real faults, and events that stayed on the map

Found on real processes at 2 Mbit/s, with scripts as the phones.

| Bug | What happened | Rule now |
| --- | --- | --- |
| 810 | An emergency's new place waited for an empty outbox. Behind a photo of 8 MB it took 43 s. If no neighbour had room for the photo it never came, and neither did any track. | An emergency waits only for its own last word, and a track only for events. |
| 811 | Two phones that went silent in a transfer kept both turns, for five minutes by the code. Others had no answer after 45 s. | A deadline counts from the last progress. |
| 812 | ATAK resumes with `offset`, and appends the answer (`GetFileTransferOperation.java`). It got the whole package again, so its hash could not match. | It gets the rest. |
| 813 | A package that did not fit the receiver's budget, or that no neighbour could back up, was never offered, and no phone was told. | The receiver gets one chat message with the cause. |
| 814 | The map and `/v1/features` kept a cancelled emergency as an urgent point. They also kept a marker that was sent to a contact and then deleted or moved, since its item has another name. | A cancellation has no place. What is said to all overrules what was said to some, as it does for clients, and urgency is no exception. |

| Option, judged on paper | Against |
| --- | --- |
| 810: let a track, too, wait only for its own item | A lone device's outbox would fill with a feed's aircraft. |
| 811: more turns | Each may hold 16 MiB. |
| 813: refuse the upload | Room may come with the next neighbour. |

A long name was hashed whole. Its subject and its addressees are now hashed apart, so the catalog still shows which items share a subject.

**Tests.** `TestAPackageThatFindsNoRoomIsToldOfAndHoldsUpNoPosition`, `TestPhonesThatWalkOffLoseTheirTurnsAndCanResume`, `TestTheMapLosesACancelledEmergencyAndADeletedMarkerThatWasSentToOne`, and the page's `TestATAKShapeIsDrawnUntilAnotherDeviceDeletesIt`.
