# 1677. Of two writes in conflict that are under 2 s apart, the earlier can stay on top

**Open.** **Found** by `lab search --wide` on seed 92001051, as `latest-not-on-top`. Nothing is lost: both are kept, and readers are told of the conflict.

**Shows** if an owner saves, is wiped, has its clock set back, and saves again, all within 2 s, and is later wiped once more while both backups restart.

**Cause.** The backups' ages put the second write 1.91 s after the first. An age is right only within 2 s, so `outranks` lets the numbers decide, and those came from the wrong clock. The checker allows no such margin for a holder whose clock was right.

**Not tried.** Numbers that lie hours apart while the ages agree within seconds show a wrong clock, so the ages could then decide without the margin.

**Test.** The seed is marked in `TestSeedsOfOpenBugs`, for that item alone.
