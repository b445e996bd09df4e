# 1211. A start removes the only copy of a version that was written over unseen

**Found** by a model reading the journal of [bug 229](229-read-error-buries-displaced.md), and then shown in that bug's test.

**Showed** when a backup could not be read as its wiped owner's next version came, the card refused to set the file aside, and the node restarted a minute later. No device kept the version, and no reader was told.

**Cause.** A start takes a pinned file beside a higher version for one whose removal a crash has cut short.

**Fix.** The log notes that the file is unjudged. A start then tries it again, and it comes back as displaced.

**Failed attempt.** Keeping every such file that is not the higher one's parent needs no note. But it also brought back files that had been removed knowingly, which the store's crash tests refused.

**Test.** `TestABackupThatWasOutrankedWhileUnreadableIsJudgedOnceItReads` has the case.
