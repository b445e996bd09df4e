# 1376. A courier's import makes a false conflict, and keeps a deleted text

**Fixed.** **Found** by a model testing the operator's tools from outside, 2 times in 2.

**Showed.** An owner wrote two records at one site, and edited them over ten restarts at another. Once its export was imported at the first, readers there were told of conflicts.

**Cause.** A commit names eight runs. Beyond that a holder asks its neighbours for a witness, and no export carried one.

**Fix.** An export has, ahead of such a version, the witnesses that name its other runs. The importer checks and keeps them, and answers its neighbours. A device with only a copy keeps those witnesses too, within half of its table.

**Left.** An exporter that has missed over eight of those runs, and holds no backup, lacks the proof. The importer tells it only to its neighbours. In both cases the old version stays, flagged, until its holder meets a witness.

**Cost.** About 400 bytes for each eight runs. An earlier release refuses that record, and imports the rest.

**Tests.** `TestAnExportShowsThatAVersionFromManyRunsAgoWasReplaced` in the stories, and `TestWitnessesGoFromExportToExportWithTheirVersion` in `internal/archive`. The tester's script holds.
