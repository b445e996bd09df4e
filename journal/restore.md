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
