# 1076. A layer's declared encoding was ignored

A model testing the map from outside found Turkish, Ukrainian, Greek and Japanese names garbled. Whatever was not UTF-8 was taken for Windows-1252.

A file is now decoded by its byte order mark or its declaration, through `x/net/html/charset`, in a KMZ too. `TestALayerIsReadInTheEncodingThatItDeclares` shows it.

**Cost.** The guess is gone. A file in Windows-1252 that does not say so is still placed and drawn, but has a replacement sign for each such letter, and is called partly broken with the reason. One sample in `features_test.go` relied on the guess, and is now in UTF-8.
