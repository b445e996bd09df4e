# 1485. An import, or a smaller budget, evicted last copies

**Fixed.** It takes the loss of all holders. **Found** by a model testing the operator's tools from outside.

**Showed** on real nodes, in three ways. The [last copy](1349-last-copies-evicted.md) of a dead member's record went for maps that were also on a stick.

| Case | Cause | Fix |
| --- | --- | --- |
| A file that does not fit | Since bug 1442 it spared its own items, and so went on to the protected ones | No import evicts a last or urgent copy |
| `import --data`; a start with a smaller budget | Duties were known only once the device was level | A start works out the last copies at once |

**Cost.** A file that would fit only in their place is refused.

**Test.** Both cases of `TestNoImportEvictsALastCopy` failed before. The tester's script holds in all its cases.
