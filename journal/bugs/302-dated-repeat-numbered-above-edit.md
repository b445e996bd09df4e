# 302. After a lost disk, a dated repeat is numbered above the newer edit

**Found** by a model testing the core from outside.

**Showed** with right clocks if the edit had followed within a second, and with a clock 30 s fast. The repeat was saved beside a stranger, who then met the crew.
Readers got the older text while the owner stayed away. The edit was displaced, and readers were told.

**Cause.** The repeat is numbered from the present wall clock and its date, in whole seconds and with random low bits. A quick edit has only the next number after the first save.

**Fix.** Not tried. Such a repeat could take the lowest number that it can, as a restored version does.

**Test.** `TestADatedRepeatStaysBelowANewerEditAfterALostDiskWithAFastClock` is expected to fail. It does not play the quick edit.
