package schema

import (
	"bytes"
	"encoding/binary"
)

// DatabaseMagic begins a GeoPackage, an MBTiles file or any other SQLite database.
const DatabaseMagic = "SQLite format 3\x00"

// HeaderDatabaseClosed is "true" on a write whose client knows that no edits of its database lie in a file beside it.
const HeaderDatabaseClosed = "Cairn-Database-Closed"

// ReasonDatabaseLog refuses such a database without that header.
const ReasonDatabaseLog = "database-log"

// MayLackDatabaseLog reports whether a body of this start and size is a database that may not be whole without a file beside it.
// One that keeps its latest edits in a write-ahead log has the same bytes whether or not that log has any.
// Any other has a size that its header does not give, if an edit that changes its size has been cut short.
func MayLackDatabaseLog(start []byte, size int) bool {
	// https://sqlite.org/fileformat.html
	const pageSizeAt, readVersionAt, changesAt, pagesAt, validForAt, headerBytes, withLog = 16, 19, 24, 28, 92, 100, 2
	if !bytes.HasPrefix(start, []byte(DatabaseMagic)) || len(start) <= readVersionAt {
		return false
	} else if start[readVersionAt] == withLog || len(start) < headerBytes {
		return start[readVersionAt] == withLog
	}
	pageBytes, pages := int64(binary.BigEndian.Uint16(start[pageSizeAt:])), int64(binary.BigEndian.Uint32(start[pagesAt:]))
	if pageBytes == 1 {
		pageBytes = 1 << 16
	}
	givesSize := pages != 0 && bytes.Equal(start[changesAt:changesAt+4], start[validForAt:validForAt+4])
	return givesSize && pages*pageBytes != int64(size)
}
