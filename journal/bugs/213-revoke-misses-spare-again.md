# 213. A list from an older folder that also names another device hides the spare

**Found.** A model testing the tools' fixes from outside, on real processes.

**Showed.** `import` exited 0, and the lost spare read a new record.

**Cause.** The fix for 130 looked for word of the spare later than the list, and a new list made that time now. Nor did the word outlast a restart.

**Fix.** A device notes on its disk each revoked name that it has heard since, with the generation, and `import` goes by that. Its answer always says that an unknown replacement stays trusted.

**Test.** `TestAListFromAnOlderFolderNamesTheSpareThatItMisses` in the stories. It failed before the fix, and the script now holds.
