# 1463. A link that is slower than the news stops reads of all owners

**Open** again: [claims](../claims.md) fixed most of it, but brief refusals remain. **Found** by a model reading the manual (R3.6), and shown in the simulator.

**Showed** when one device saved six long names a second beside a link of 9,600 bit/s. The other site then refused a current note of another owner as `catching-up`.

**Cause.** A link that is 40 s behind casts doubt on all owners, whoever's news it owes.

**Tried.** Each standing named the lots in its backlog, and the alarm and quotes kept to those. They narrowed to one lot, but the read was still refused on 3 seeds of 3.
A notice that arrives 40 s late also casts doubt, on all owners unless an alarm already stands for its lot, and for as long as more follow. While they do, alarms are not passed on, so the devices behind the link's end depend on that rule. We did not weaken it.

| Not built | Why |
| --- | --- |
| Give first versions no deadline | A wiped owner's edit looks like a first version, and outdates copies |
| Drop a link that cannot keep up | The sites would serve old versions beside a path that works |

**Fix.** Each standing names the owners in its backlog, and the claims on the far end keep to those. A late notice casts no doubt by itself any more, since a claim now stays on each device until that has the news.

**No fix** while the link has yet to compare catalogs, as at an empty base or a joining site. Neither end then knows whose news is lacking: it has heard the same whether or not the note has an edit.

**Still shows** over a direct link on seed 3, and on no other of seeds 1 to 6. Read every 2 s, the note was served from 40 to 76 s, and then refused at 78, 88 and 100 s: 3 reads of the last 12.
The link had compared catalogs, and was 53 s behind at the end. The cause is not traced. It may be the claims on late news, which are of all owners until a tally comes.

**Test.** `TestALinkThatOneWriterOverrunsSparesTheItemsOfOthersUntilTheyAreEdited` marks that refusal. It reads only once, so a seed that passes may have such spells too.
