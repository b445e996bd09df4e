# 1277. Writes take the room that a repair needs

**Fixed**, at last by [one rule with no exceptions](../room-for-repairs.md). The rest of this file is the earlier history. This is R1.10. **Found** by a model that [filled small budgets](../failing-together.md#full-budgets) and then lost a disk.

**Showed.** In a story, twelve devices fill 88% of their budgets with photos, and one is lost for good. A minute later 26 photos have one holder.

**Causes.** Two.

- Writes could fill 90% whatever the crew. A lost device leaves its backups and its own items to be placed, which is twice its share of all backups. Only a crew of about twenty has that room at 90%.
- A repair got the last quarter of a budget only on a second request, and its sender left a device that had refused alone for 30 s.

**Fix.** Beacons tell each device's room for repairs. A write goes past the backups' 75% only while the devices in reach could still take all that any one of them keeps.
A repair prefers a device that is within its share, and asks for the last room at once if none is.

| The story | Budgets filled | Photos with one holder after a minute |
| --- | --- | --- |
| before | 88% | 26 |
| with the rule for writes | 80% | 4 |
| and the rule for repairs | 80% | 0 |

## Small crews

A crew of under seven, or one in which a single device owns most, lacks that room below 75% too. So the rule now holds there as well. A device sees only who is in reach, and three who walk away from a large crew should not be refused.
So below 75% it also counts the room of all that it has heard in the last 30 minutes. Beacons tell that room each time once half of the share is gone.

That still left 3 or 4 photos on one device, on four seeds of ten. The room that was left lay on the last survivor, which cannot take its own. So a crew of over three also keeps one survivor's part to spare.

**Cost.** A crew refuses writes of over 10 KB sooner: twelve at about 79%, five at 58% and three at half. A pair is not held back, since it has nobody to repair to. A restart forgets the room of those who are away.

## Notes

Writes of up to 10 KB were exempt, and 172 of them were then left with one holder. They now stop too, but later than photos. They may use what the rule leaves out of each survivor's budget: a quarter of its reserve for transfers, or half if they fit one frame.
With budgets of 50 MB that is 1.25 MB for each survivor. Urgent writes, deletions and edits that add nothing are never held back.

**Cost.** A crew that has used that up refuses new notes with much of its budget free. One that has shrunk, and is short of more than all its reserves, still saves them: no refusal would bring that room back.

## A partner's room

The rule added up all survivors' room, but a survivor cannot back up what it has already. With three handhelds and a van, the van's empty budget hid that the handhelds were full, and a lost handheld left 5 photos on one disk.
Each device now also checks its own pairs: what it shares with a partner must fit the rest. That crew saves 114 to 119 photos where it saved 131, and repairs all.

## What stayed open until then

**One or two budgets that far outweigh the rest.** Once the only van is gone, every backup must be on a handheld. So a crew that has saved more than its handhelds hold cannot be repaired, however it placed its backups.
The same goes for one of two vans, and for one of two handhelds beside a van. At the write, nobody knows whether that loss will come. Only a refusal is safe, and it makes the large budgets useless, which was [bug 1397](1397-large-budget-did-not-help.md) and [bug 1329](1329-small-third-holds-back-pair.md).
We tried the check of pairs with no exception for them: two devices beside a tiny third then refused 49 of 52 photos.
We then took out all three exceptions. Every marked case is repaired, but both of those bugs come back, so it is not in. No placing or [moving](1476-mixed-photos-leave-no-repair-room.md) could do it instead, as the handhelds' budgets of 4 MB show:

| Lost | Photos of 100 KB saved | The same, with no exceptions | Must then lie on handhelds | Their budgets |
| --- | --- | --- | --- | --- |
| the van | 126 | 94 | 12.6 MB | 12 MB |
| one of two handhelds | 108 | 73 | 5.4 MB | 4 MB |
| one of two vans | 159 | 130 | 7.9 MB, which leaves no room to receive them | 8 MB |

Urgent notes can also take the room, by choice.

**Tests.** `TestWritesLeaveACrewTheRoomToRepairALostMember` and `TestWritesLeaveASmallCrewThatRoomToo` fail without the rules, and `TestAFewWhoWalkAwayCountOnTheirCrewsRoom` without the room of those away. `TestNotesLeaveACrewThatRoomToo`, `TestNotesOutlastPhotosAndAHazardOutlastsNotes` and `TestACrewWhoseVanWritesTooSavesWhatItCanRepair` failed before their parts. The three cases of `TestACrewThatLeansOnOneLargeBudgetRepairsAnyLoss` were marked, and now pass.
