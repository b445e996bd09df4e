# 3068. Four small faults of the page and the CSV

**Fixed.** **Found** by a model testing the page by hand. No fix has a cost, but that a program which reads the CSV meets more apostrophes.

| Showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| The fleet's ages stood still while the node was silent | Only an answer drew them | They go on with the browser's clock | `TestTheFleetsAgesGoOnWhileTheDeviceIsSilent` |
| A reload as a save ended gave a blank form | The draft was gone, and the page had not moved on | The tab notes where the form leads | `TestAReloadAsASaveEndsShowsWhatWasSaved` |
| A record with no number of people showed as exactly 1 | It counts as one | Its row and the board say that none was given. The API's counts are as before | `TestTheBoardSaysThatARecordGivesNoNumberOfPeople` |
| A spreadsheet read `007` as 7, and `1E5` as 100000 | Only formulas were marked as text | So is whatever is numeric, but for a plain number | `TestASpreadsheetTakesNoIDForAnotherNumber` |
