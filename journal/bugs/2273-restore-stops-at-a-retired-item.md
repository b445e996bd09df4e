# 2273: `cairn restore` stopped at a retired item

**Fixed. Found** by an outside check. No listing shows a retired item, so the command wrote it as a new one. That failed its condition, and nothing after it was restored.

**Fix.** Where there is an order, it asks for the version that a write would go over. The export's own version is left, with the outcome `retired`. Any other counts as `exists`, and `--overwrite` writes over both. A deletion below a retired version is left out.

**Test.** `cmd/cairn/testdata/retire.txtar`.
