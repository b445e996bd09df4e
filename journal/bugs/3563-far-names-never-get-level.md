# 3563. Mates never got level on the names that their site had looked up elsewhere

**Fixed in its story. Its gain at full size was not measured apart from the share of the air.** **Found** by models reading the statuses of a run of 5,009 processes, which refused 80% of all reads from 330 s on.

**Showed** as mates with good links whose catalogs differed by hundreds of names, minutes after they had met another island. The site had gained 2,000 to 8,000 names of other sites.

**Cause.** Filters go down the catalog by version, and mostly stop near its top. A far name is of any age. Hundreds are too many for a sketch, so each device that had missed some had to filter all 116,000 versions, in a hundred round trips.
Each pass hides one in 60, and a pause of 10 s begins it anew.

**Fix.** A device whose neighbour knows more far names, or whose sketch is blurred, also sends filters of the far names alone: one frame for about 870. The neighbour asks back if it lacks many itself.
A [share of the air](../region-miss.md) bounds how many such names there are.

**Gain.** 1,500 names among 110,000 crossed three hops that lose a quarter of the frames in 20 and 22 s, from 29 and 29, on idle air. Among 20,000 they took 18 s, so the catalog's size hardly matters now. Sending the filters only once the others had begun gave 17 and 25 s.

**Cost.** A new kind of page, sent only to a neighbour that says where it is, at most every 3 s. Nothing is sent with over about 14,000 far names.

**Test.** `TestCrewsThatComeBackCatchUpOnFarNamesWithoutFilteringTheirWholeCatalog` fails without it.
