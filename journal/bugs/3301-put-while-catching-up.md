# 3301. A program's TAK event replaced nothing while its device was catching up

**Fixed.** **Found** by one failure of `TestAProgramsQueuedWritesReplaceMoreWordsThanOneTypeCanName` under the race detector. Both devices drew the old "GAS" of a marker that had been replaced and deleted.

**Cause.** A put replaces the earlier words whose bodies its device has. `wordOf` asked for them with a client's read, and took a refusal for a body that is not here. For some seconds after a start or a pause, a device that has lost its neighbours refuses every read as `catching-up`. The put then named nothing, so the old words stayed as a dispute, and stood alone after the deletion.

**Finding it.** 280 runs under the race detector on starved cores all passed. So did runs with pauses of 1 to 70 s between the test's steps, and with each sync slowed by 20 to 150 ms. Races between the deletion and its further items were a wrong guess. Stopping the whole process at random, for seconds at a time, failed within a minute, and a trace showed the refused reads.

**Fix.** `wordOf` takes the body from the store, as the choice of a write's place does. Nothing is served by that.

**Cost.** None.

**Test.** `TestAPutReplacesWhatItsDeviceHasThoughThatIsCatchingUp`.
