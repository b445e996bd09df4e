# 423. After a night with all devices off, holders take each other for lost

**Found** by a simulated blackout of 96 devices whose clocks moved on by 8 hours.

**Showed** as 5,379 needless backups, and a miss of 68% for a minute.

**Cause.** A partner's 30 minutes of silence were counted in device time, which includes the time switched off. A pause of the process did the same.

**Fix.** A device notes when it has not run, and every wait for word of a holder leaves that out. A partner that is unheard only by the older count is taken for silent, so its versions get a third on air that nobody wants.

In that blackout, miss over the next 270 s is now 30.5%, as without the night, where it was 51%. Other changes came in between.

**Not built.** Counting from the latest start: a device that restarts every 20 minutes would never give a partner up.

**Cost.** A note of some tens of bytes each minute. A crash forgets up to a minute of running, and the upgrade all of it.

**Test.** `TestANightWithAllDevicesOffMakesNoBackups` and `TestAPauseIsNoSilenceOfPartners` failed before. `TestShortRunsAddUpToHalfAnHourOfSilence` guards the other side.
