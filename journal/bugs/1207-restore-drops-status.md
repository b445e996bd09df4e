# 1207. `restore` dropped the status of a record that was edited after it was marked

A model testing the operator's tools from outside found it. After an export, `rm` and `restore`, an active hazard came back as cleared, with no dispute. So it did after `restore --owner`.

A restored version was tied only to the one version that it repeats. Its record mark names the deletion, so follow-ups about that version's own predecessors passed for another record's.

The mark's number now has one leading 0 if the restored record was the first of its name, and all follow-ups up to the repeated version then count. It has two if the restore also undoes the very deletion that followed that version, and later edits carry those on. b5f928ba reads the same number, so no format has changed. With `--owner`, the export's own such follow-ups are saved under the new owner's name, and others' count while the catalog has the original. `restore_edited.txtar` shows these.

That mark holds no range. So follow-ups were still set apart if the name had been another record's before, and by an edit after a restore that went over later versions or was another device's ([417](417-correction-drops-follow-up.md)).

In those cases the stored type now ends with the bounds of the record's own versions (`item.Bounds`), and edits carry them on. They have the form of a parameter, `;~=A.B.C`, so the folder's format stays. `TestARecordThatIsRestoredOverALaterVersionKeepsItsFollowUpsThroughAnEdit` in `client` has lost its mark, and `restore_edited.txtar` has the other two cases.

**Not chosen,** on paper. Further numbers in the mark would keep earlier releases from reading the type. Counting all earlier follow-ups could show a restored victim under another's "evacuated".

**Cost.** About 30 bytes of such a version's type, and 22 for each further restore. A device of an earlier release serves them as part of the type. Where a type has no room, the earliest follow-ups are set apart as before.
