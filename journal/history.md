# One rule for an item's history

[Another rule](order.md) has since replaced this one.

## Problem

An owner that has forgotten must refuse to write, or fork. Five mechanisms guessed afterwards which side of a fork was the later: undoing,
handing back, witnesses, reissues and notes of unseen keys. Each had a bound: 4 keys, 8 runs, 10 minutes, 4 MB. Scripts on real processes showed what that cost.

| Script | Result |
| --- | --- |
| one wipe, and a retry after four edits | all four were erased everywhere |
| a blind write while the backup is away | the displaced body had one holder for good, and nobody else knew |
| about 100 quick edits, then a wipe | numbers ran ahead of the clock, so the earlier save ended on top |
| 200 notes to repair between two devices | 103 s, because finished reservations counted against a limit of 64 |

The seeded search had passed 100,000 seeds, since it drew at most ten items and few edits.

## Design

`history.Decide` takes the commits at hand, the item's list of writes and earlier rulings. It says what belongs on top, and the fate of all else.
Holders use only the part that rests on signatures. The one action is to sign a write again.

| Question | Options | Chosen |
| --- | --- | --- |
| Where does the list of writes live? | In the commit: a note edited 5,000 times would grow to 60 KB for every reader, and a deletion must fit one frame. Beside it, compared by digests | Beside it, as entries that name their parent. A gap shows by itself, so no digest travels, and descent outlasts the 8 lines of a commit |
| What orders two branches? | A hybrid clock in every beacon and commit. Ages | Ages, each with what it rests on. They already travel as elapsed time, and two measured ones say all that two such clocks would. An owner in 1970 takes its neighbour's clock for the number |
| How does a displaced body travel, when no device sends a superseded version? | An envelope from the owner, as before. An item of the holder's own | A parcel: the bytes under a commit of the sender's, never saved. It needs no owner, and the transport knows nothing of it |
| How is every reader told? | A new version that says so: it needs the owner, and breaks `If-Match`. A set that devices agree on | The set, in 32 shares with checksums. It takes no air while empty, and carries a discard to the other holder |
| When can an owner tell that it has forgotten nothing? | Once it has met its backup. Once it has heard all known devices | Never: a wiped owner among strangers passes both tests. So undated keyed writes always keep what they replace. Only deletions, which must erase, go by signs of a loss |
| What if there is no room for that? | Refuse the write | Drop the body under most writes. A program that saves 20 KB every 10 s would otherwise be refused after five hours. But refuse while the item's list has a gap: with one wipe, 60 repeats of 100 KB pushed the last real edit off its owner |

Replaced bodies are not repaired. That would add to every repair, to guard against a second and a third lost disk before one meeting.

## What the exhaustive check found

It plays every sequence of writes, repeats, moves, meetings, wipes, rollbacks, slow clocks and reversed ages, for one owner and two holders.
The function failed it eleven times before it held.

| We had thought that | But |
| --- | --- |
| a ruling on two writes could go by their marks | one of the times had been a repeat's. It goes by the first numbers |
| a repeat of the latest write could simply stay on top | its original, once released, was the only evidence against other repeats. It is now signed again, which also gives it the right age |
| a body was safe to drop once its owner had seen it as a repeat | the write above that repeat might be one too |
| all that a commit follows came before it | a write signed again is older than the repeats that it undoes |
| a ruling could stop two twins from outbidding each other | it then also stopped a rightful second signing. Rulings have a direction, and each signing waits twice as long |
| equal times could go by the numbers | signing again changed the number, and two versions took turns for ever |

At eight events it plays 10.6 million stories in five minutes. It catches each of eight planted bugs within seven events.

## What the wider search found

It now draws floods of notes, bursts of edits, late repeats, starts in 1970, deaf radios, slow cards, and owners that forget among strangers.

| Failure | Now |
| --- | --- |
| An owner got a version back from a copy, without its list, and saved a repeat in the same line | a repeat is found within a line too, and a holder names what it has let go |
| A cached commit hid that its file was gone, so setting it aside failed for ever | the body is read first |
| A displaced body was damaged unnoticed | they are scrubbed |
| "Saved" for a repeat, before the regained body was synced | it waits |
| A flush failed for another change's sake, and the write was called refused though it was on the disk | it is unconfirmed |
| A pending repeat counted as a client's last word on a version that arrived after it was signed | only earlier rulings are closed |
| A time from a clock that was set back passed for the owner's own after a restart, and turned a ruling round | the doubt is stored with the body |
| Eight requests over a poor link were an owner's only chance to get a list, and so to find out a repeat | it asks again while it has word of that holder |
| A backup told of a damaged body just before the two parted, and the owner waited for direct reach | it answers from any distance |
| Two versions of an item had the same 16-bit base, so a device asked for the wrong deltas for ever | it asks for the whole once they fail |

One case is open, at about one seed in 100,000. A wiped owner saves an edit and then a repeat over it, and is wiped again before it meets the holder of
its first list. It gets the repeat back, but not the edit that this replaced, so the repeat stays on top.

Taking away the keeping of replaced bodies at first went unnoticed in 2,000 seeds. That is why owners now forget among strangers on purpose.

## What it cost

Spares, moves for exposure and the fetching of damaged backups went, and the Keeper's 54 fields became eleven parts. We had expected less code, and did not get it:
custody and history have 5,200 lines where custody had 4,200. Lists, notices, replaced bodies and waiting for flushes are new. In `small` with a fault every 10 s,
custody's share of the airtime fell from 2.6% to 1.1%, in one run each.
