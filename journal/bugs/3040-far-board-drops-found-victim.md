# 3040. Another site's board left out a found victim

**Fixed.** **Found** by a model testing home sites from outside, on real processes.

**Showed.** The south reported a victim, a mate found it, and the reporter deleted her own word. The north's board had no such victim, and was not `behind`. A phone at the north likewise kept a marker whose edit had been removed while the link was down.

**Cause.** A listing's sum skipped deletions, so the base never sent the record that the follow-up hung on.

**Fix.** [The whole picture and every deletion](../whole-picture.md) go to every site unasked. The cost is there too.

**Tests.** `TestEveryAnswerAtASiteIsTheBasesOrIsFlagged` and `TestThePictureAndDeletionsComeUnaskedHoweverManyThereAre`.
