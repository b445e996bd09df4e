# 1133. The checker excused bytes that a deletion had left

**The excuse is gone; one case is open.** **Found** by a model reading the checks. After seed 1890 had failed, `not-erased` let a body stay under a deletion that named no base, on an owner that had lost its disk, if 15 writes came before it.

**Fix.** The rule is as it was before. The first 2,000 seeds of the search pass without the excuse, 1890 among them. So does `TestAWipedOwnersDeletionWithNoBaseErasesAMuchEditedNote`, with 20 and 200 edits, as it does at b5f928ba: the owner fetches the names of its earlier writes from its backup.

**Open.** It fetches only about a thousand. With more, or with those names out of reach, a deletion with its own key, `Cairn-Repeat-After-Ms: 0` and no base is saved as a conflict. The last body then stays, readers are told, and `cairn displaced` discards it.

The same holds if the lost disk had refused eight writes of the item, which is what the searches mostly find: `--chain` seeds 54202008, 54203465, 54300242 and 54303174, and `--order` seed 64014223.

Seed 1890 fails again since the fix of bug 1282 (8c4e724e), and is marked in `TestSeedsBreakNoPromise`. A spare gets such a deletion 1.8 s after its start, cannot check it, and keeps both. Whether that fix delays the names or has only redrawn the seed was not traced.

**Why it stays.** Such a request may be a resent one from before the last edit, and then [erasing would lose that edit](1215-overflow-of-names-passes-for-new.md). Nothing in it tells the two apart. Fetching every name would mend the first case at about 25 bytes a write for good, and was not tried. It cannot mend the others. Refusing the deletion would leave the bytes too.

**Test.** `TestADeletionThatMayHaveBeenResentMustEraseToo` fails with the excuse. `TestAWipedOwnersDeletionWithNoBaseErasesANoteOfOverAThousandEdits` is marked.
