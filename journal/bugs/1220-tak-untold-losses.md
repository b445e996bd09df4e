# 1220. Three ways in which a TAK event left the clients untold

**Found** by a model testing TAK from outside, by reading the code.

**Showed** only in the tests below.

**Cause.** An event just under 200,000 bytes grew with its new date, and other devices skipped it. Nobody looked at a write that the outbox refused later. And a marker was sent once, good for a day, however long its client stayed.

**Fix.** A stored event may have 1,000 bytes more. A refused write is told to all the device's clients while it is in the outbox, and its event is taken back. A marker or emergency is sent again every 12 hours.

**Test.** `TestAnEventThatGrowsPastTheLimitStillCrosses`, `TestAnEventThatTheOutboxLosesIsTakenBack` and `TestAClientThatStaysIsSentAMarkerAgainBeforeItGoesStale` in `internal/tak`.
