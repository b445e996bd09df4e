# 661. A link end that owed old news ignored an alarm about other news

**Found** by reasoning, and then shown in virtual time.

**Showed** as an old version served after the minute. Two sites owed a base, or a site between them, the same 400 names over links of 9600 bit/s. An edit waited behind them in the west.

**Cause.** An alarm does not say whose news it is about. The east's van owed the base old news, and so took the base's alarm for one about that.
Late notices mostly warn the east anyway. Here none came, since it had them all.

**Options.** Heeding every alarm lets one van on a thin link stop all sites. A tag on each alarm would change the radio's alarms for all devices, and renewals from several origins merge.
The radio already has quotes for this: the name and state of the device that is waited for.

**Fix.** A far end that is 20 s behind is quoted, by radio and on the other links. Quotes cross links. An end that does not heed the alarm holds them against its own catalog, and skips those of itself and of its own far ends.

A second fault showed on 2 of 8 seeds of the test that guards against false doubt, before the fix too. As a backlog ended, its sender heeded the alarm that it had caused, and other sites refused reads for some seconds.
So an end goes by quotes alone for 30 s more.

**Tests.** `TestLinkEndThatOwesOldNewsDoubtsWhatAnotherOwes` and `TestLinkThatOwesAVanOldNewsStopsNoOtherSite` pass on 21 seeds.
