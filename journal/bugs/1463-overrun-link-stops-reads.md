# 1463. A link that is slower than the news stops reads of all owners

**Fixed**, by [claims](../claims.md) and a second fix. **Found** by a model reading the manual (R3.6), and shown in the simulator.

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

**It still showed** over a direct link on seed 3, as spells of up to 4 s in every 9, once the link was 40 s behind.

**Second cause.** A claim on late news reaches as far as the subject's last state. For a far end that was taken to be the present moment, but only its last standing names the owners that it owes. So each such claim was ripe and of all owners until the next standing came.

**Second fix.** It reaches as far as that standing, unless the far end has sent none for 8 s. The news that it is about was named in a standing, so it is still covered.

**Test.** `TestALinkThatOneWriterOverrunsSparesTheItemsOfOthersUntilTheyAreEdited` has lost its mark, and now reads in each of its 100 seconds, where it read once.

**With home sites,** a link that is behind with more than 48 owners, or has yet to compare, now spares the sites that its news cannot be about: bugs [3103](3103-many-owners-stop-all-sites.md) and [3561](3561-others-news-on-a-link-stops-a-site.md).
