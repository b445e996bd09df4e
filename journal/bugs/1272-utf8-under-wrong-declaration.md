# 1272. UTF-8 under a wrong XML declaration was garbled, with no mark

A model testing the fix of [1076](1076-declared-encoding-is-ignored.md) from outside found this regression. A KML in UTF-8 that declared US-ASCII or ISO-8859-1 gave "KÃ¶ln".

The declaration was heeded, and any bytes are valid in those encodings.

Such a file is still read as it declares, but is called partly broken, with the cause, if all of it is UTF-8 and some is beyond ASCII. Two cases of `TestALayerIsReadInTheEncodingThatItDeclares` show it.

**Cost.** b5f928ba read it rightly, and now its declaration must be mended. A very short text in another encoding can be valid UTF-8 by chance, and is then drawn rightly but marked.
