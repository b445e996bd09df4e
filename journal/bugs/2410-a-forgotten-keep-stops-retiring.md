# 2410. A forgotten keep stops all retiring, and `retire` does not name it

**Fixed.** **Found** by [a trial of the runbook](../runbook-trial.md).

**Cause.** The manual's recipes for an export and for a courier began with `cairn keep ''`, and never ended it. A base spares what it keeps, so every later order was empty. `retire` counted those items as spared, but ended with "There is nothing to retire".

**Fix.** Both recipes end the keep. `retire` lists the base's keeps with the command that ends each, and says that all that is selected is spared.

**Test.** `cmd/cairn/testdata/retire.txtar`.
