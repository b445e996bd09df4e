# 1670. `import` took exports though the revocation named with them had failed

**Fixed.** **Found** by a model reading the code, and then reproduced with a mistyped, a cut and an empty file. The finder's versions were taken, and could have replaced saved ones.

**Fix** (`cmd/cairn/import.go`). A file that fails, and neither begins as an export nor is named `*.cairn`, ends the import before any export is read. A damaged export still keeps out no other.

**Tests.** `TestNoExportIsImportedWithoutTheRevocationThatIsNamedWithIt` failed before. `TestADamagedExportKeepsOutNoOther` guards the other side.
