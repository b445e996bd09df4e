# 1075. "Do NOT enter" became "enter"

A model testing the map from outside found it, with a KML description that had `<b>` outside CDATA.

The reader emptied its text at each tag. Tags inside a name, description, value, comment or TAK remark are now part of the text, so it is the same as with CDATA, and none of them is taken for KML. An element that is not closed makes the layer partly broken. `TestTagsInAPersonsWordsArePartOfThem` shows it. It cost nothing.
