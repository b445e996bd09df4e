# 1277. Writes take the room that a repair needs

**Fixed in part.** This is R1.10. **Found** by a model that [filled small budgets](../failing-together.md#full-budgets) and then lost a disk.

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

**Cost.** A crew refuses writes of over 10 KB sooner: one of twelve at 80%, and one of up to seven at 75%. A pair is not held back, since it has nobody to repair to.

**Still open.** A crew of under seven, or one in which a single device owns most, lacks that room below 75% too. Notes may also still fill it.
The rule was not extended to the 75%, because a device sees only who is in reach now. Three who walk away from a large crew would have every photo refused at about 40%, although their crew has the room, and a refused photo is on one disk at best.
That needs the room of the whole crew to be remembered across a split.

**Tests.** `TestWritesLeaveACrewTheRoomToRepairALostMember` fails without either rule. `TestWritesLeaveASmallCrewThatRoomToo` is marked.
