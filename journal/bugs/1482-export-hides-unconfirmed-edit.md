# 1482. An export did not say that it lacks an unconfirmed edit

**Fixed.** **Found** by a model testing from outside, as a lead.

**Showed** when an owner was exported after an edit had ended unconfirmed. The file had the older text, and named no lack. A neighbour may have saved that edit.

**Cause.** An export counted the writes in the outbox, but not those that are signed and wait outside it.

**Fix.** It counts the own items that have such a write, says so, and notes it in the file. That holds for running and stopped devices. The edit stays out of the file, since it is not known to be saved.

**Cost.** One more field, `unconfirmed`. A queued write that has been signed is in both counts.

**Test.** `TestAnExportNotesAnUnconfirmedEdit` in `cmd/cairn`.
