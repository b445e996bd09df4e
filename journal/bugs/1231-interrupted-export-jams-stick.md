# 1231. An interrupted export failed every later `--since`

**Fixed.** **Found** by a model testing the operator's tools from outside. A closed terminal left an empty `*.cairn` on the stick, and each later `export --since` and `import` of that folder exited 2.

**Cause.** The export was written under its final name, and only an orderly end removed it.

**Fix.** It is written as a `*.part` file, synced, and then renamed. So are `displaced --out` and TAK's files. If a cut file is there anyway, `--since` says to move it away.

**Cost.** A kill leaves the `*.part` file. Two exports that end under one name in the same instant could replace each other, since a stick's file system may be unable to refuse that.

**Tests.** `TestAFileHasItsNameOnlyOnceItIsWhole`, of the new function, and `TestAFileThatIsMadeMeanwhileIsNotReplaced`.
