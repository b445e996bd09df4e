# Rewriting the manual

**The problem.** The users' pages had 21,000 words, and every fix had added its clause to them. [A newcomer](newcomer.md) could follow single commands, but no page led through an incident, and none was for the rescuer, who sees only the device's page.

| Option | Verdict |
| --- | --- |
| Shorten the sentences | No. That is how the pages had become hard to read |
| Keep a second, full manual as a reference | No. Two texts drift, and the API's description and `--help` already are references |
| Write for two readers, and move the fine print out | Chosen. It gave about 12,700 words, on 12 pages in place of 14 |

**Where the fine print went.** The API's is in `openapi.yaml`, and the board's rule in that package's comment. The rest is under "The fine print" in the journal's entry on each subject, word for word. The promises kept their wording; the timing of a start, the rules for thirds and the shares of a budget left that page.

**The developers' pages** went from 15,300 words on 12 pages to about 5,100 on five. The design now gives each mechanism's reason and leaves out its constants, which are in the journal's entries. File formats, the radio model, the report's keys and the checker's excuses moved into their packages' comments.

**Words.** "Retired" and "base" each meant two things, so a copy is now *withdrawn*, and a write has a *base version*. A hush is a *quiet slot*, and a third an *extra backup*. "Level" and "displaced" stay, because the status and the API print them, and "in sync" would stand beside "synced" for a disk. The code keeps its names, and the glossary maps them.

**The runbook is run.** `TestTheRunbook` pastes its `sh` blocks into one shell, and checks twelve outcomes in order. It takes about 30 s.

| How to rehearse on one computer | Verdict |
| --- | --- |
| `cairn lab up` | It makes the keys and starts the nodes itself, so the reader would practise neither |
| Nodes with `--no-radio`, linked on loopback | It needs no root, but has no neighbours, so no crew or handover, and each command needs `--node` |
| A network namespace for each device, on two bridges | Chosen. Every command is the real one, with the default ports. `unshare -rnm` does without root. A browser cannot reach the pages |

**The rescuer's page is checked both ways.** A test takes the headlines of notices, the tags and the reasons from the page's scripts, and wants each in quotation marks on `docs/rescuer.md`. Whatever is in quotation marks there must still be in the scripts. It goes by patterns, so it misses a new message that is built in another way, such as through a variable. A table of messages in the scripts would close that gap, but would part each message from the code that shows it.

## The fine print

These details were in the manual until it was [rewritten](manual.md). They describe the build at 68afbae6.

### Glossary

These add to the manual's words.

| Word | Means |
| --- | --- |
| commit | a version's signed header; with its body it is *sealed* |
| list, chunk | what a large version signs in place of its body; one part of that body |
| bundle, loose | one file that small bodies share; a small body that is in none |
| partner, fellow | the other device that has pinned a version, and is counted on; any further holder |
| abroad, stranger | on a device that has not lately been of the group; such a neighbour with room for a third |
| stocktake, extra | a handover asking the devices that stay what they keep; a copy that it has had pinned there |
| audit | partners comparing what they share |
| plea, rush | a note that is read in a crowd; many of them at once |
| retired | a copy that is known to be outdated, and so withheld; in the catalog, a version that the office's order covers |
| mate, at rest, whole, recall | the other base; a pin that the two have taken over; a base that lists all that is retired; making such a version news again |
| repeat, mark | a write sent again under its key; what names a write, however often it is sent or signed |
| tip, base | an item's last write; the one that a write was made over |
| ticket, receipt | a write's place in the order, fixed when its owner first meets it; all that the disk notes under its key |
| line, witness | versions that one run has signed, each over the last; a commit that is kept to show descent from old lines |
| hallmark | a short code in a version and its news, which only its owner can make or check |
| level, gap, doubt | having all the neighbours' news; a sign of lacking some; refusing reads because a gap is old |
| lookup, backer | getting level in one item, while the catalog is still coming; the level device whose version that gives |
| lot, tally | a 32nd of all owners; a short check of each lot |
| vitals, alarm of a device | what it says of its own state, for `cairn fleet`; a trouble in those whose word does not wait its turn |
| claim, subject, quote | word that news is stuck; the device that has it; that device's last state. In custody, a claim says that a version is held |
| alarm | the claims of a state, summed up by lots for a release that knows none |
| link, uplink | two devices that hear each other; in the code, a link over IP, whose other device is its *far end* |
| inventory, want | what a device says that it holds; that it lacks, with its worth in reads |
| piece, rider | a frame's erasure-coded part of a version; another item XORed into it |
| errand | sending a write, a repair or relayed pieces to one named device |
| route, leg, receipt | the relays that bring a far read its item; one device's part in that; a relay's word of the pieces that it has |
| guided read | a read of another site's item, whose want names each next hop |
| grade, price | a rank on the air; the grade of what has lately had to wait |
| need | the frames that a write, repair or news must have by a deadline |
| talk, jam | all frames but bulk; so much of it in a crowd that each kind is held to a share |
| hush, call | a pause that all bulk senders keep; asking a silent neighbour for its state in one |
| duty | a reason to hold an item that is not read |
| plan, portion | a keep or a forecast (in `exchange`, a way to send an item); one member's part of a forecast |
