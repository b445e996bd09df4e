# Restoring, and what an export lacks

## The same version, where it can be

`restore` wrote every item anew. Unchanged ones came back with age 0 and calm, above their follow-ups. An item whose holders were all lost was
still in the catalog, so it counted as existing, and the command exited 0. With `--overwrite` each such write waited 3 s for the lost body, and flagged it as displaced.

| For a lost version | Gains and costs |
| --- | --- |
| Write it again, with its age and a mark | Needs three exceptions in custody: no wait for the body, no notice of displacement, and descent from a commit that is not here |
| **Give the device the signed version back** | Nothing about it changes, no news is sent, and a holder that turns up agrees. Custody finds it a backup as for any other |

So `unpack` keeps each commit in `index.json`. An import refuses a revoked key's versions, since a file cannot vouch for them. Restore is the one exception:
the device must have the owner's name, so that it could sign the item anyway, and the catalog must have that very version. The flag stays, which is true.
So neither a version that no sound device accepted nor a deleted one comes back that way. The catalog has no digest, though: a finder could sign another body
under the very number of a lost one, and a person who restored that file would get it, flagged. Refusing it would only have `restore` sign it anew, unflagged.
What `restore` does sign anew from a revoked key it names, if `unpack --incident` has marked it.

What was deleted since needs a new version. It carries the export's age, as resting on wall clocks, and the mark that keeps follow-ups. That age does not place it among
the item's writes: [its number does](bugs/173-restore-on-spare.md). Signing unchanged items again, to clear their flag, is now `--vouch`.

An item with a later version that is out of reach is not restored unasked, since that version may only be away. The command names it and exits 3.

## Speed

Sixteen writes at once did not help at first: 2,000 deleted items took 64 s. `put` of 600 small files ran at 34 a second too, on a disk or in memory, and more writers gained nothing.
The share of air for custody's talk was the first suspect, and lifting it changed nothing. The cause was the list of errands: finished ones stayed for 8 s, and it holds 256.
With those making room, 16 writers save 212 notes a second. On real nodes at 2 Mbit/s, and a busy machine, 2,000 deleted notes then took 16 s, and 2,000 lost ones 10 s, second holders included.

## A huge index

The index and every body were read into memory. Now each pass streams both, and keeps a name and an outcome for each chosen item. A limit on the file's size
was rejected: a district's real index has hundreds of megabytes. The limits are on one entry, and on the number of items that a device can hold.

## What an export lacks

A crew that has saved nothing yet is known only by its beacons, and that was forgotten at a restart. Having neighbours tell it again would cost air at every start, and
fail on a device that is alone or stopped. Each device instead notes on its disk whom it has heard of: at once for a new name, then every 5 minutes, and when that one falls silent.
The driver asks for this, so the simulator does not pay for it. A device that has not been heard of since the start is always named.

The command worked the gaps out from a listing, so neither the file nor `/v1/export` had them. They are now counted as the file is written, which also catches a body that
turns out unreadable, and are its last record. Format 1 has no room for that: its readers take any other record for a damaged version. With `--incident`, `unpack` also
names enrolled devices that the exporter never heard of, which is all that can be known after a lost disk.

## The fine print

These details were in the manual until it was [rewritten](manual.md). They describe the build at 68afbae6.

### Unpack and restore an export

`unpack` writes each body under `items/OWNER/`, changing names that some disk would refuse. `index.json` and `index.csv` describe each version, and `lacks.txt` says what the export may lack, and if it was damaged.

Restore only an export that you trust, and delete an item's files to leave it out. Of joined exports, only each item's highest version comes back. Restored items keep their age, urgency, place and follow-ups. The time since each export is taken from a version in it that the device still lists, and marked as a guess. Without one, the age at the export is given as a lower bound.

- An item that is lost with all its holders comes back as the very same version.
- One that is unknown or deleted, even on purpose, is saved again, without any flag. `restore` names those that had one, if `unpack` had `--incident`.
- An unchanged one is left alone. `--vouch` signs it again, which clears its flag.
- One at another version, even an earlier one with the same text, or with a write still on its way, is named, and left unless you give `--overwrite`.
- A file that is cut or changed, or whose signature or entry in the index is, is named and left out, and the exit code is 1. No earlier version takes its place.
- A deletion comes back too, unless the folder has a file of that item. A spare cannot take it as signed, so it signs it anew if it has no version of the item. An earlier version that stays is named, and the exit code is 1. `cairn rm` deletes that, also above any later edit that is out of reach.
- If an item or a deletion is back on this device only, the exit code is 4.

A restored version stands just above the exported one, or the deletion that it undoes. Only one that `--overwrite` puts over other content is a new write. A later edit that turns up afterwards goes on top of it, with any flag that it had, and the restored version is then displaced.

`--owner` saves another device's items as this one's, in a new incident too. What is taken over in either way must not pass for a namesake:

- A record never replaces another, even with `--overwrite`. If its ID has been used here, another incident's gets a number, as in `7 (2)`. One of this incident is left out.
- A follow-up goes to the item that has been restored from its own. One of another incident is left out until that is there, so restore the records' owners first, and repeat the command if it says so.
- If any such item is left out, it is named and the exit code is 1.
