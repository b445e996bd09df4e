# 1001. After a restart, the last running copies give way

**Found** by a model testing holders from outside.

**Showed** when two low devices had handed eight records to two others, and died. After a plain restart, those two evicted seven of the eight for writes of their own.

**Cause.** A third gave way when it had "no word against" two holders. That they were low was known only in memory, so after a restart the dead counted again.

**Fix.** One function, `relianceOn`, says whether a holder goes, stays, or is unknown. A third gives way only if the owner and its partner have both said in this run that they stay. Other thirds do not count, since they may be giving way too.
Unknown starts no repair. A low device, and `only here` in status, count no holder that is unheard since the start.
A third that cannot give way counts against the backups' share. It is no longer turned into a backup for good, so it gives way again once its partners are charged or back.

**The same mistake elsewhere.** An owner released a holder that was short of room though it stood in for a low one. A disk's burden took a fading fellow for cover.
A stop ended while its handover had yet to begin, as just after a start, and `--leave-within` of over 15 minutes did not count as low.

**Not chosen.** Keeping "low" on the disk would not cover a holder that ran low while this device was off.

**Cost.** A device that is full of thirds refuses writes sooner while their partners are away.

**Tests.** `TestARestartDoesNotBringDeadHoldersBack`, `TestALowDeviceCountsOnNoHolderThatItHasNotHeardSinceItsStart`, `TestAThirdGivesWayOnlyOnFreshWordOfBothPartners` and `TestAStopWaitsForAHandoverThatCannotBeginYet`.
The fault script `restart_evicts_battery_handover` holds.
