# 3147. Enrolling in parallel called sound files damaged

**Fixed.** **Found** by a model testing the operator's tools from outside.

**Cause.** A device's record is made under its own name, which keeps two enrolments from taking that. Another enrolment could read it while it was still empty.

**Fix** (`identity/register.go`). The reader waits up to 2 s for an empty record. One that stays empty is still called damaged.

**Rejected**, on paper. Writing under another name and renaming loses the exclusion, and a stick's file system has no hard links.

**Test.** `TestARecordThatIsBeingWrittenIsNotDamaged`.
