# Which breaks of the released manual stay

Programs that follow the manual of d3c70b5 should keep working, unless their users gain from a break. The changelog had gathered more breaks than the one that was meant, the 428 of [the new order](order.md). Each was weighed.

| Break | Who gained | Now |
| --- | --- | --- |
| `held=false` listed only the other items | Somebody who types it without reading of `no`. Their list had been too long, with each item marked. A program that sends a checkbox's value got one that was too short, with no sign | Undone |
| `==` did not compile on `client.Item` and `client.QueuedWrite` | Nobody. `Entry` gives the zero item for an unknown name, so programs do compare | Undone: the follow-ups lie behind a pointer, and a test lists the types that must stay comparable |
| 422 for a repeat with other labels | Somebody who adds `--urgent` to a repeat ([bug 413](bugs/413-reused-key-drops-labels.md)). But the manual asks a repeat only for its key and body, and 422 settles nothing | Undone for repeats, which get their answer and a header. `put` still stops |
| `put` and `rm` stop at an unseen edit | Whoever made that edit, which was erased without a word ([bug 418](bugs/418-put-erases-unseen-edit.md)). The stop is loud, and names its flag | Stays |
| `put` refuses an open database | Readers, who got old content as new ([bug 412](bugs/412-open-database.md)) | Stays |
| More ages and checks are marked as lower bounds, and more undated writes get 504 | Readers and writers, who were told what no device knew ([bug 580](bugs/580-undated-repeat-called-not-saved.md)) | Stays |
| A device in memory takes no backups | Writers, whose saved work was lost ([bug 411](bugs/411-data-folder-in-memory.md)) | Stays |
| Two counters are gone | Nobody, but what they counted is gone too | Stays |
