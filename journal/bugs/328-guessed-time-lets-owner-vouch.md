# 328. A guessed time lets a wiped owner vouch for a superseded text

**Found** by a model testing the fixes on real processes.

**Showed** when the wiped owner restarted an hour ahead, or the reader's clock lost 40 s while off. A superseded text was served as just checked, with no mark on the check.

**Cause.** From reading the code: an owner vouches for versions younger than its disk, and both ages can rest on a wall clock. The fix of 295 excludes only lower bounds.

**Fix.** Not tried.

**Test.** None yet: it was found too late to write one.
