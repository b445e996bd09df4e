package store

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"example.com/cairn/internal/model/identity"
	"example.com/cairn/internal/storage/disk"
)

// Template is a catalog encoded once, for starting many folders that all know it.
type Template struct {
	frames  []byte
	catalog catalog // never changed
}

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
		c.edit(i).set(unlogged|rewritten, false)
	}
	c.unlogged = nil
	return &Template{f.finish(), c}, nil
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
	return t.Reopen(folder, id, wall, random)
}

// Reopen is the function Open, for a process that has many stores. While a folder's log begins with
// the template, its store shares the memory of all entries that have not changed. t may be nil.
func (t *Template) Reopen(folder disk.FS, id *identity.Identity, wall time.Time, random uint64) (*Store, error) {
	return openSharing(t, folder, id, wall, random, bundleRules)
}

// share takes over a template's catalog if the log begins with it, and returns how many bytes that spares reading.
func (s *Store) share(t *Template, folder disk.FS) int {
	if t == nil {
		return 0
	}
	if head, err := folder.ReadPart(logName, 0, len(t.frames)); err != nil || !bytes.Equal(head, t.frames) {
		return 0
	}
	s.catalog = t.catalog.fork()
	return len(t.frames)
}

// fork returns a catalog that shares the large tables with this one.
func (c catalog) fork() catalog {
	c.entries, c.tables = c.entries.fork(), append(slices.Clone(c.tables), newTable(Index(c.count)))
	c.names.pages, c.names.last = slices.Clone(c.names.pages), nil
	c.owners, c.types, c.proofs.commons = c.owners.clone(), c.types.clone(), c.proofs.commons.clone()
	c.ownerIDs, c.chunks, c.scratch = slices.Clone(c.ownerIDs), slices.Clone(c.chunks), nil
	c.measures, c.ownerOf = c.measures.clone(), maps.Clone(c.ownerOf)
	c.sums, c.rareTypes, c.proofs.of = maps.Clone(c.sums), maps.Clone(c.rareTypes), maps.Clone(c.proofs.of)
	c.extents, c.chunkOf, c.chunked = maps.Clone(c.extents), maps.Clone(c.chunkOf), maps.Clone(c.chunked)
	return c
}
