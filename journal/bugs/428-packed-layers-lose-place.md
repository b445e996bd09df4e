# 428. TAK data packages, and KML without its root, get no place

**Cause.** Only an archive's `.kml` members were read, and only from a `<kml>` element.

**Fix.** A member of a zip, or the content of a gzip, is read as any file is, three wraps deep and under one limit for the whole. Cursor on Target is a
format beside KML and GPX. XML that starts at `Document`, `Folder`, `Placemark` or `event` is a layer only if it has a position, since other XML starts so too.
An archive that gives no place is named by `put`.

**Checked** with a real TAK package, a real GeoJSON layer of 1.2 MB both zipped and gzipped, and 46 published Cursor on Target events: 41 got a place, and five
are at 0,0 and say so. A second real package is too large for an item.

**Cost.** Packed GeoJSON cannot be read as a stream, so it may unpack to 2 MB only. The worst such file that was tried allocates 131 MB in all.
Shapefiles, and photos inside an archive, are not read.

**Test.** `packed_test.go` and `TestNoFileHangsOrExhaustsTheReader` in `internal/whereabouts`.
