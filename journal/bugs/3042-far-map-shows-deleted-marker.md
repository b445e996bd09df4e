# 3042. A far map kept deleted markers, and an emergency never ended

**Fixed.** **Found** by a model testing home sites from outside, on real processes.

**Showed.** A phone deleted one marker of another device, and moved a second by 5 km. Another site's map of that area showed both. An emergency that another device had deleted stayed in the banner.

**Cause.** What overrules an event is another owner's item, with another place or none, and is not urgent. So it lay outside every question that the site asked.

**Fix.** [TAK's events go to every site](../whole-picture.md), also those that a program saves under a name of its own.

**Test.** `TestEveryAnswerAtASiteIsTheBasesOrIsFlagged`.
