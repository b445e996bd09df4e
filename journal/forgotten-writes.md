# Asking the island, and keeping what a repeat hides

[Another rule](order.md) has since replaced this one.

## Problem

Three single faults gave a wrong answer or lost an edit.

| Fault | What happened | Why |
| --- | --- | --- |
| A wipe, with the backup two hops away | a repeat was saved above a newer edit, and a client with a floor read the older text | only neighbours were asked for the list of writes, and after 3 s the owner signed |
| A rollback, and a repeated undated deletion | the edit between them was erased from every disk | a deletion kept its body only on signs of a loss, and this rollback gave none |
| A wipe, an undated repeat and 14 MB of other writes | the same | replaced bodies were dropped for room |

## Asking

| Option | Verdict |
| --- | --- |
| Refuse undated writes while the list has a gap | safe, but an owner whose backup is gone for good could not write for a day |
| Flood the question, and take silence for no | the fault again, on a busy channel |
| Fetch the list from a holder by relay | a wiped owner does not know its holder, and has no word of a way there |
| An echo: each device answers, and reports when all under it have | chosen. It asks about the write's mark, so the answer is one entry, and no list need travel first |

When to ask was harder than how.

| Cause to ask | Verdict |
| --- | --- |
| The list has a gap | always. The gap is noted on disk, since a blind edit hides it from the catalog |
| Any loss within a day | not built. Most wiped owners have everything back within a minute, and would then pay an inquiry for each write |
| An empty disk, in its first minute | tried: 60 new devices that all wrote at once jammed the channel with inquiries, and saved none of 600 writes |
| The same, but only among devices that were writing before it began | chosen. Without it, a wiped owner whose only neighbour was behind too took its old names for new ones |

What failed on the way:

| We had thought that | But |
| --- | --- |
| a device could wait to hear each steady neighbour itself | two lucky frames make a link seem steady at 160 m, and four crews in a row never finished. Others now vouch for a device that is called in vain |
| a neighbour that had missed two beacons could be left out | that left the holder out in 6 of 200 seeds. A steady neighbour is now awaited until its link is down, which takes 15 s |
| a new device could judge its links | it left out its only neighbour in 30 of 200 seeds. It now calls all that it hears, and needs one answer at least |
| every device could wait for every neighbour | among 64 devices under faults that took 730 frames an inquiry, and 3 to 4% of the air. A caller now undertakes to reach those that it names: 19,731 frames became 4,224 in one plan |

What remains: a link that has lost most of its frames for a while is not counted as joining an island, and is called only six times.

**The answer meanwhile** is unconfirmed. "Not saved" would be false for a write that is being served two hops away. An unconfirmed that signed nothing had been
[tried and taken back](custody.md#not-saved-to-the-repeat-of-a-saved-write), because its repeat could pass a later write. So the write is now kept going, later ones wait behind it, and its key and time are noted on disk.
At first it went on for ever. Three of 20,000 seeds then had a queue of such writes still being saved minutes later, or holding up a repair, so it now has a minute.
The outbox's tries are not kept going, since a person may discard them.

**A dated repeat** with no holder in reach used to get a number from the clock, above the forgotten edit. It is now numbered by its first sending.

## Keeping

No disk can tell that it is old, so we looked for anything else that shows a write to be new.

| Evidence | Verdict |
| --- | --- |
| Having met every partner | the fault: the only witness of the forgotten run may be a stranger |
| A short time switched off | a board without a clock restores its time from the same old disk |
| A day of running | sound, since a write may be repeated for a day |
| The replaced version was held before the starts of the last day | sound: any forgotten write is later than it |
| `If-Match` names the replaced version | sound: the first sending saw it too |

Within a day of a start there is mostly none, so the choice at the limit is between refusing writes and losing an edit. We refuse. The price falls on a program that sends its own
keys without dates: it gets `no-room` after 4,096 edits in a day, or once its neighbours have each given half of their budgets. Keeping only the last thousand of an item would spare it, but
a client that replays its whole log would then lose an edit to one wipe. At 4,096 bodies an edit costs about 7 ms more on each holder, which is why the limit is no higher.

A repair may still take the room of a backup's replaced body. A current version on one disk is the greater risk, the owner's own stays, and the table of states shows that one lost disk cannot then lose it.

## Order in one place

The arbiter used to adjust times before `history.Decide` saw them, and the writer judged repeats by itself. Once the exhaustive check played those rules too, it showed:

| Story | Cause | Now |
| --- | --- | --- |
| an owner signs for ever | a time in the future was bounded in the old commit, but not in the one signed again | both are |
| the earlier write ends on top after a start in 1970 (search seed 8805723) | a time that was set back counted as long ago | it shows nothing, so the first numbers decide. Only what this disk signed is known to be later |
| an edit stays under a repeat that came 1.7 s after its first sending (search seed 32519730; a test of its own) | so close, the lower number counted as the original | the signing that this disk made is the repeat |
| a write is called superseded by an earlier one | a repeat did not keep its first sending's time | it does |

It plays five sets of further events, each with all the usual ones, since together they would be too many.

Seed 9906694 was no matter of order: the list arrived while the repeat was pending, and nothing looked again. Now any change of an own item does. The case that was left open, an owner that is wiped
again before a repeat is found out, has its holder show what lies under the repeat. In 87459 both holders had lost their disks 3 s apart, and the checker missed that.

## A body's states

Package `life` has six states and twenty events. Its check lets any event happen on any of three devices whenever its facts hold, with crashes and one lost disk at any point: 597,855 worlds.
Taking any one fact out of the table loses a version or shows one too early. Writing the table down showed one transition that should not exist: a version that had been set aside could be stored again as a mere copy.

The table refuses at run time, but can look up only one fact: that the body is synced here. The others are vouched for by whoever reports the event, so the check covers the protocol and the search covers the code.
With a refusal made fatal, 5,000 seeds and all stories met none.

A replaced body's file is still named `displaced`, and only the log tells them apart. A new name would have meant renaming files at an upgrade, for no gain.

## Relays

In seed 25613 an owner never learned that its backup had been rolled back, since no audit got there and back over a lossy chain. Each hop is now acknowledged and tried three times.
Over six hops that each lose a fifth, an owner compared within a minute after 173 of 240 starts, where it had after 50.

In seed 32500031 an owner asked for a forgotten edit straight over a link of 135 m, and the body never got across. It now asks through others unless the link is good.
