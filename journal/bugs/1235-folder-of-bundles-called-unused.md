# 1235. `export --data` called a damaged folder of bundles unused

**Fixed.** **Found** by a model testing the operator's tools from outside. A folder with 300 backups had lost `log` and `format`, and the export said that no device had used it.

**Cause.** `Recognize` knew a body's file by its name, but not a bundle.

**Fix.** It knows both.

**Test.** `TestAFolderWithOnlyBundlesHasBeenUsed`, which failed before.
