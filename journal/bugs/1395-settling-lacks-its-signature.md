# 1395. Some devices never got the signature of a settling

**Fixed.** **Found** by a model testing the fixes from outside. The second fix of 1344 caused it.

**Showed** on real nodes. An owner ended 40 conflicts and left. A revocation then flagged about five of them again, at a linked site and on devices that had joined later.

**Cause.** A signature went only behind its share of the notices. A link kept one for each share, a starting device dropped those that came before their items, and nothing sent them again.

**Fix.** A device passes each new signature on, unless a neighbour does, and asks for those that it lacks: after 3 s, and then ever less often, down to once a minute.

**Not chosen, on paper.** A bit in the notice, so that the sums differ until all have it. An earlier build would read that state as a discard.

**Cost.** One frame a minute from each device that has heard of a settling whose signature nobody in reach has.

**Test.** `TestManySettledVersionsStaySoAtALinkedSiteAndOnALatecomer` failed before.
