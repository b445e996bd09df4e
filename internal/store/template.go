package store

import (
	"time"

	"example.com/cairn/internal/disk"
	"example.com/cairn/internal/identity"
)

// Template is a catalog encoded once, for starting many folders that all know it.
type Template struct{ frames []byte }

// NewTemplate encodes listings. Their indexes follow their order, and their
// SavedAt counts from the moment at which a folder is made.
func NewTemplate(listings []Listing) (*Template, error) {
	c := newCatalog()
	for _, l := range listings {
		if _, err := c.Learn(l); err != nil {
			return nil, err
		}
	}
	var f frameWriter
	for i := range Index(c.count) {
		f.entry(&c, i)
	}
	return &Template{f.finish()}, nil
}

// Open starts an empty folder with the template's catalog, and opens it. Fake
// disks share the catalog's bytes. It is safe for concurrent use.
func (t *Template) Open(folder disk.FS, id *identity.Identity, wall time.Time, random uint64) (*Store, error) {
	h := newHeader(id, wall, random)
	var f frameWriter
	f.header(h)
	if err := writeAtomically(folder, logName, t.frames); err != nil {
		return nil, err
	}
	if err := folder.Append(logName, f.finish()); err != nil {
		return nil, err
	}
	if err := writeAtomically(folder, formatName, h.encode()); err != nil {
		return nil, err
	}
	return Open(folder, id, wall, random)
}
