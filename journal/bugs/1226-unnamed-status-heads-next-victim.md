# 1226. A status without `about` counted for the next victim of that ID

The manual admitted it as a limit. A program gave a status through the API while apart from the owner, who had meanwhile deleted the record and used its ID again. Being younger, the status counted for the new victim.

The device now adds the version that it lists to a new status for another's record. `TestAStatusThatNamesNoVersionIsAboutTheOneThatItsDeviceLists` shows it.

Other follow-ups keep their type as given, and so do statuses that are stored already. Those still go by their ages. An edit in place still keeps a record's follow-ups, marked ([1070](1070-added-people-count-as-evacuated.md)).

**Cost.** Such a follow-up is read back with a longer type than it was given.
