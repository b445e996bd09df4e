# 1207. `restore` dropped the status of a record that was edited after it was marked

A model testing the operator's tools from outside found it. After an export, `rm` and `restore`, an active hazard came back as cleared, with no dispute. So it did after `restore --owner`.

A restored version was tied only to the one version that it repeats. Its record mark names the deletion, so follow-ups about that version's own predecessors passed for another record's.

The mark's number now has one leading 0 if the restored record was the first of its name, and all follow-ups up to the repeated version then count. It has two if the restore also undoes the very deletion that followed that version, and later edits carry those on. b5f928ba reads the same number, so no format has changed. With `--owner`, the export's own such follow-ups are saved under the new owner's name, and others' count while the catalog has the original. `restore_edited.txtar` shows these.

**Open.** The mark holds no range. So follow-ups from before the exported version are still listed apart if the name had been used for another record before. And an edit still sets apart all that are from before a restore, if that went over later versions or was another device's ([417](417-correction-drops-follow-up.md)). `TestARecordThatIsRestoredOverALaterVersionKeepsItsFollowUpsThroughAnEdit` is marked for it. Three numbers in the mark would fix it, and need a new format of the folder; that was not tried.

A way without a new format was judged on paper only. An edit could keep all earlier follow-ups if no other record lay between the restored version and the deletion. But a deletion has no type, so it does not say where its record began, and counting them blindly could show a restored victim under another's "evacuated".
