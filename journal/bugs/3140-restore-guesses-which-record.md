# 3140 to 3143. `restore` guessed which record was which

**Fixed.** **Found** by a model testing the operator's tools from outside, on real processes.

| Bug | Showed, when another incident's exports were taken over |
| --- | --- |
| 3140 | A retracted "evacuated" stayed, with exit 0 |
| 3141 | The operator was told to delete another crew's trapped victim |
| 3142 | A repeat after a split, or an edit between two rounds, doubled victims |
| 3143 | Against a node of 8756eff2, every record of the device's own export was doubled |

**Cause.** A record kept its name, or got the next free number, and was found again by the version that it repeats. Deletions looked for the old name, and an unconfirmed write made its name look taken. A node that gave no incident key made every entry look foreign.

**Fix.** [Restored names](../restored-names.md) now follow from their origin. An unpacked index names its incident, so the node's key is needed only for an older index, and its lack is then an error.

**Cost.** Restored IDs have changed, as the changelog says.

**Tests.** `TestExportsRestoreTheSameBoardInAnyOrder` and `restore_origin.txtar`. Three older scripts expect the new names, and are otherwise unchanged. 3143 was seen to hold only with the tester's script, against a real node of 8756eff2.
