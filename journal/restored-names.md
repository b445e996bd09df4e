# The names of items that are taken over

`restore --owner` saves another device's items as this one's. Every crew has a victim 1, so a name may be taken, and a later export has to find what an earlier one brought.
Until 68afbae6 a record kept its name or got the next free number, and was found again by the version that it repeats. That doubled victims and missed deletions ([bugs 3140 to 3143](bugs/3140-restore-guesses-which-record.md)).

| Option | Verdict |
| --- | --- |
| Mend the search: by the unconfirmed writes, the deletion's parent, and each earlier version | Not built. Each of the four bugs was one more case that it missed |
| Note the origin in the content type | Not built. It has 127 bytes, and an edit can drop it |
| Derive every name from its origin | Not built. TAK's names carry meaning, programs read a map by its name, and within an incident other devices' follow-ups find a record by its name |
| **Derive the names of follow-ups, and of another incident's records** | Chosen. Those are what the board is made of |

A record becomes `7 (ada 3f9a1c20)`. A label can end only in digits and still give a status, so a follow-up becomes `found (48213907)`, from its incident, its writer and the owner of what it follows.

With the name certain, a later export's edit or deletion is carried out if its commit descends from what was restored, and an earlier one is left out. A deletion of what was never restored is saved too, so that the order of exports does not matter.
A seeded test plays 8 histories of three exports in any order, with repeats and a start with nobody in reach.

Two things are refused with exit 1, where the first design would have gone wrong:

- One device now owns both a record and another crew's "found", and an owner's deletion takes its own words off the board. So a record with another's word on it is not deleted.
- An item that has been edited here is not written over.

The device that restored a record is still looked up, since it is part of a follow-up's name. Items that keep their names are still known by the version that they repeat. A deletion that does not provably descend from that is reported as a possible namesake, and nobody is told to delete it.
