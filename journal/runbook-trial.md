# A newcomer's trial of the runbook

This trial was made by a model that had not seen the project. It played a rescue team's communications specialist, and read only the README, `docs/` and the program's own messages. No person has tried the manual.

It built Cairn with `go install`, and ran every command of [the runbook](../docs/runbook.md) as written, in the runbook's `unshare` shell. All worked, in 22 s.
In two further rehearsals it used a device's page in a headless browser. It read items, saved a photo, a follow-up and a victim, named a crew, and wrote while alone. That write left the outbox when the device rejoined.

## Stumbles

| Where | What happened | Change |
| --- | --- | --- |
| Runbook, steps 8 and 9 | Both are to be done daily, but the `keep ''` of step 9 stays in force. After it, `retire` spares every item and says "There is nothing to retire". | Step 9 ends that keep. |
| Rescuer | "We are going there next" lasts 30 minutes, whereas the runbook prepares a crew for 8 hours. | It says so, and names "Keep for the crew". |
| Runbook, step 4 | `ready --near` counted one item of two. The gas leak lies just outside a radius that the page did not give. | It gives the 250 m, and `--within`. |
| Runbook, throughout | Files made at the office appear on devices, because the rehearsal shares one folder. | It says that you carry them. |
| Runbook, step 2 | It said that a browser cannot reach the rehearsal. One that is started with `on` can. | Corrected. |
| Runbook, step 3 | `@all` and the two arguments of `put maps ./maps` had to be guessed. | Both are explained. |
| Runbook, step 5 | "Empty the device's outbox" read as an order to discard it. | It says to wait. |
| Runbook, step 6 | "Such commands" did not say which. | It names them. |
| Rescuer | A follow-up with only text is not saved. | It says that a label is needed. |
| Design | No section described a read, or a split and rejoin. | A short one does. |

## Faults of the program

| What happened | Change |
| --- | --- |
| The page offered no length for "We are going there next". | It offers four. |
| With no list of enrolled devices, a healthy handheld's **All devices** said "This list may mislead", which rescuers are told to report. | The page still says what the list leaves out, but as a plain note. The API names that risk in `usual`. Any other is still a warning. Giving each handheld the list was rejected, since every enrolment would outdate it. |
| `cairn fleet` said that a base which had just started, on a cable, was "barely in range" or ran an earlier release. It printed room as `150000.0 MB`. | It names a start as the usual cause, and prints GB. [The delay itself](bugs/2411-new-base-is-unknown-for-30-s.md) remains. |
| Enrolling `NAME@all` printed a sentence about home sites. | It says what a base needs, and what two can do. |
| After a keep of everything, `retire` ended with "There is nothing to retire". | [It names the keep.](bugs/2410-a-forgotten-keep-stops-retiring.md) |
| The last handheld shows `only-copy` while those that have handed over stay on. | None. It is [true, but could be avoided](bugs/2412-last-handheld-waits-to-use-a-base.md). |
| A device that has just left camp shows "Still catching up on news" and a `RISK` about its link, until it says "Alone" at about 15 s. | None. |

## The design, explained back

**A write.** Only an item's owner writes it. The owner reserves room on a neighbour, signs and stores the version, and broadcasts it. Once the neighbour confirms that it is on disk, the owner says "saved" and announces it. Two more devices usually keep what they overheard. A lone device can only queue the write, and a lost confirmation gives "unconfirmed".

**A read.** Every device has a catalog of all names and latest version numbers. It serves its own copy unless it knows of a newer one. Otherwise it asks its neighbours, who can relay the request, and after 5 s the read misses. The client sends the highest version that it has seen, and gets nothing older. A device that knows it has lacked an owner's news for 40 s refuses that owner's items.

**A split and a rejoin.** Each island goes on reading and writing, and shows how long ago an item was checked. One writer for each item leaves nothing to merge. On meeting, neighbours see from their beacons that their catalogs differ, and swap the missing news. They stop serving outdated copies at once, and fetch new ones when that is worth the airtime.

**A lost disk.** Holders compare what they share after a restart and every 5 minutes. A survivor makes a new backup within 60 s of knowing of the loss. Silence counts as loss only after 30 minutes, since crews part all the time. An owner with an empty disk gets its items back. If it first writes over a version that it has not seen, that version is kept as displaced, and a person decides if the order cannot be proved.

**What a device holds.** The radio is too slow to fetch on demand, and a device too small for everything. Backups are held for survival, and copies for reading. A device learns which neighbours stay with it, and predicts reads from recent ones, folders, places and the crew's stated plans. It ranks items by reads saved for each byte. Group members favour different items, so most reads are at most a hop away.

**Sites.** A TLS link over IP makes two sites one island, and carries news before bodies. A base is a linked device with room for everything, and is optional. Two bases can take over backups and retired items. In a large incident, each site hears only of its own items and those that it uses.

## What the design page left open

The page now answers each of these. The answers have not been tried on a new reader.

- How is the neighbour for a write chosen, and which holder repairs when three survive?
- How does an owner with an empty disk find its items?
- How do members agree who favours an item, if each has its own idea of the group?
- How does a want find a holder several hops away?
- How can a digest that a device "cannot explain" point to one owner?
- Does a named crew change the group, or only what `ready`, `next` and `keep` cover?
