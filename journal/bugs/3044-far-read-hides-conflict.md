# 3044. A first far read hid a conflict, and conflicts kept every link busy

**Fixed.** **Found** by a model testing home sites from outside, on real processes.

**Showed.** The first read of another site's item gave one side of a conflict with no flag. With 100 conflicts that nobody read, an idle link took 39 kbit/s, or 420 MB a day.

**Cause.** A device dropped the notices of names that it lacked. So they came only after the name, and the sums of notices never agreed.

**Fix.** Notices are kept whether or not the name is known, for up to 8,192 more items than the catalog has. That deletes the separate store of early notices.

**A first attempt** left 3.3 kbit/s, since the site went on asking for the owners' signatures, which it could not check without their names. It now asks once the name has come. The link takes 1.4 kbit/s.

**Cost.** Every device keeps a note for each conflict of the incident, as it does without home sites.

**Test.** `TestConflictsOfNamesThatASiteLacksAreToldAtOnceAndLeaveItsLinkIdle`.
