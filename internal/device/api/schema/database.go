package schema

import "bytes"

// DatabaseMagic begins a GeoPackage, an MBTiles file or any other SQLite database.
const DatabaseMagic = "SQLite format 3\x00"

// HeaderDatabaseClosed is "true" on a write whose client knows that no edits of its database lie in a file beside it.
const HeaderDatabaseClosed = "Cairn-Database-Closed"

// ReasonDatabaseLog refuses such a database without that header.
const ReasonDatabaseLog = "database-log"

// NamesDatabaseLog reports whether a body begins a database that keeps its latest edits in a write-ahead log while it is open.
// Its bytes are the same whether or not that log has any.
func NamesDatabaseLog(start []byte) bool {
	const readVersionAt, withLog = 19, 2 // https://sqlite.org/fileformat.html
	return bytes.HasPrefix(start, []byte(DatabaseMagic)) && len(start) > readVersionAt && start[readVersionAt] == withLog
}
