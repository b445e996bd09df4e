# 1750. A write in a jam gets no thirds

**Fixed** for named members that have the bytes, at the cost of 2.5% of the saves in a jam. **Found** by the black box's `TestWrittenItemsAreNotLost`, which counted one lost version at 4b787312.

**Showed** as a note of device 342 that only its two partners had pinned when both lost their disks, 6 s apart.

| Time, s | What the records show |
| --- | --- |
| 1108.6 | The write begins. It ends unconfirmed |
| 1126.1 | It is saved on 340, and twelve members serve a copy. The owner had run since 986 s |
| 1130.5 | Six of those members lose power |
| 1157.0, 1163.4 | 340 and 342 are wiped |
| 1187.7 | Three members that ran throughout report their copies as dropped, as a device in doubt does |
| 1242.0 | Device 373, itself wiped at 1213.5 s, fetches the version from a neighbour |
| 1282.7 | It serves it again after a restart, and is in doubt 2 s later |
| 1308.8 | A deletion is saved |

So the bytes outlasted both pins by two minutes at least, and most likely lasted until the deletion ([bug 1752](1752-withheld-copies-pass-for-dropped.md)). Nobody pinned them again ([bug 1751](1751-copies-wait-for-a-wiped-owner.md)).

**Cause.** `spread.waits` holds back every third while there is any jam, even the one offer to a member that has been named and has the bytes. Its reservation lapses, and the version waits for the jam's end.
The records do not have the jam's level, so for this note that is inferred: its owner was long started, and had few writes under way. None of its five writes that were saved from 1099 to 1146 s had a third before 1200 s, however quickly it was saved. We had guessed that the late save was to blame.

**How often.** These are the run's written versions that stood for 10 s. An owner counts as behind if three of its reads in that time ended as `catching-up`, which is the records' best sign of a jam.

| Owner | Versions | Fewer than four pins after 10 s, % |
| --- | --- | --- |
| behind | 2,600 | 79 |
| not behind, but just started | 1,186 | 58 |
| neither | 24,648 | 7 |

A device that is not yet level holds back its named members too, which may explain the second row. That was not traced.

**Tried,** on the load of `TestWritesInAJamGetThirds`: 750 edits among 128 devices, counted 12 s after the last, on seeds 1, 2 and 3.

| In a jam | Saved | Of those, with a third |
| --- | --- | --- |
| no thirds | 541, 543, 568 | 6, 10, 7 |
| named members get their offers (`channel == Jammed && !named`) | 403, 395, 438 | 130, 114, 145 |
| only the first of them does | 437, 459, 448 | 134, 138, 141 |

Each version that gains a third costs about one write that is not saved, and two thirds of the saved still gain none. Neither was kept. The likely reason is that all of custody's talk has one share of a jam.

**A third that costs no message** is in `holding/pin_word.go`. In a jam the owner's beacons say for 30 s which of its versions its card has pinned, in a further field of 8 bytes each.
A named member that has the news and the verified bytes then pins the version as a third, and says nothing. It is counted after its audit or a handshake. The news of the save alone makes no pin, which keeps bug 465 away.

We had guessed that the named members have the bytes. In this story four in five of the words that reached one found it without them. Its items are laid on two disks, so an edit's delta is of no use to a listener.
So a second rule sends an edit whole in a jam if it fits one frame and its base lacks holders.

| In a jam | Saved, on seeds 1 to 8 | In all | With a third, % |
| --- | --- | --- | --- |
| no thirds | 541, 543, 568, 560, 558, 549, 569, 574 | 4,462 | 1 |
| the owner's word | 565, 553, 575, 562, 562, 542, 573, 584 | 4,516 | 29 |
| that, and small edits go whole | 534, 528, 562, 555, 545, 544, 534, 541 | 4,343 | 76 |

The last passes the story, but saved fewer on each of ten seeds, by 2.5% in all. On seed 2 whole edits alone saved 549, and with both rules there were a sixth more claims of audits.
So the cost may be that of having thirds at all, since each audits an owner that restarts. That was not traced. We kept both, since a write that is refused can be repeated, and one that is lost cannot.

**What is left.** A large version, or one that its named members did not hear whole, waits for the jam's end. A third of it needs air, and the first table shows that this air comes out of saves. Such a version has the two disks that are promised.

**Tests.** That story and `TestAWriteInAJamIsPinnedByTheMemberThatItNames` failed before. `TestAJamHoldsBackTheTopUpsThatNoOfferHasNamed` guards against too much of a fix.

**The overload plan,** played once at e9eac321 with both rules, lost none of its 37,251 writes' saved versions, and 91.5% had four holders after 10 s. It still had 54 late erasures, which were not traced, and 19 late repairs, of which the checker excused 14.
