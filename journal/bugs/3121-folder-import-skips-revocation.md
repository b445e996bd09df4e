# 3121. `import FOLDER` passed over a revocation

**Fixed.** **Found** by a model testing the operator's tools from outside.

**Showed** with a stick that had `lost.revocation` beside an export. The finder's "all clear" in that export replaced "gas leak", and nothing named the file.

**Cause.** A folder stood only for its `*.cairn` files.

**Fix** (`cmd/cairn/import.go`). It also stands for each file that says it is a revocation, whatever its name, and for any `*.revocation`, so that a damaged one keeps the exports out. Nothing else was tried.

**Cost.** The first 256 KB of each other file in the folder are read.

**Test.** `revoke_folder.txtar`.
