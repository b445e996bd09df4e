package store

import (
	"bytes"
	"fmt"
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/sparse"
	"example.com/cairn/internal/model/wire"
)

// rareType is the kind of an item whose type came when the table of types was full.
const rareType = MaxOwners

// Index numbers items from 0, in the order in which this device learned of them.
// It holds until the store is closed.
type Index int32

// catalog has no pointer for each item, so the garbage collector passes it by.
type catalog struct {
	entries
	limits    limits
	count     int
	deleted   int // and not retired
	largest   int
	tables    []table // a template's, if there is one, and then its own
	names     namePages
	owners    stringTable
	ownerIDs  []item.DeviceID
	ownerOf   map[item.DeviceID]uint32 // the first number with that ID
	sums      map[item.DeviceID]uint64
	types     typeTable
	rareTypes map[Index]string
	proofs    proofs
	measures  measures
	extents   map[Index]item.Extent // apart from the entries, so that a point pays nothing for them
	chunks    []Index               // see chunks.go
	chunkOf   map[Index]item.Key
	chunked   map[item.Key]bool
	unlogged  []Index
	refusal   error
	scratch   wire.Writer
	stowed    sparse.Set // see stowed.go
	mayErase  bool       // there has been a deletion, whose bytes may still be in a bundle
	guessed   Guess      // at all starts together
	// leavingBound is called before an item rises from a version whose age is a lower bound, once the folder is open.
	leavingBound func(Index)

	rule                                   Rule
	retired, forgotten, forgottenNameBytes int // the forgotten are among the retired
}

func newCatalog() catalog {
	c := catalog{
		limits: limitsAfter(0), tables: []table{newTable(0)}, sums: map[item.DeviceID]uint64{}, ownerOf: map[item.DeviceID]uint32{},
		types: newTypeTable(), proofs: proofs{of: map[Index]string{}}, rareTypes: map[Index]string{}, extents: map[Index]item.Extent{},
		chunkOf: map[Index]item.Key{}, chunked: map[item.Key]bool{}, measures: measures{common: []Guess{0}},
	}
	return c
}

// Len returns how many items are known.
func (c *catalog) Len() int { return c.count }

// items returns how many entries count towards MaxItems.
func (c *catalog) items() int { return c.count - c.deleted - c.retired - len(c.chunks) }

// LargestSize returns the size of the largest version that the catalog has listed since it was opened.
func (c *catalog) LargestSize() int { return c.largest }

// Name returns the item's name.
func (c *catalog) Name(i Index) string { return c.names.of(c.Entry(i)) }

// Owner returns the name of the item's owner.
func (c *catalog) Owner(i Index) string { return c.owners.strings[c.Entry(i).owner.value()] }

// Owners yields every device that owns an item, with its name.
func (c *catalog) Owners(yield func(item.DeviceID, string) bool) {
	for at, id := range c.ownerIDs {
		if !yield(id, c.owners.strings[at]) {
			return
		}
	}
}

// OwnerNamed returns the name of the owner with this ID, or "" if it owns nothing.
func (c *catalog) OwnerNamed(id item.DeviceID) string {
	if at, owns := c.ownerOf[id]; owns {
		return c.owners.strings[at]
	}
	return ""
}

// PageSum is the same on devices that list the same versions of an owner's items, and 0 if there are none.
func (c *catalog) PageSum(owner item.DeviceID) uint64 { return c.sums[owner] }

// Sum is the part of PageSum that an owner's word has.
func (c *catalog) Sum(owner item.DeviceID) uint32 { return uint32(c.sums[owner]) }

// PageChange is what a rise of one item does to its PageSum, by XOR.
func PageChange(key item.Key, from, to item.Version) uint64 {
	return item.VersionHash(key, from) ^ item.VersionHash(key, to)
}

// Type returns the item's content type.
func (c *catalog) Type(i Index) string {
	if kind := c.Entry(i).kind; kind != rareType {
		return c.types.strings[kind]
	}
	return c.rareTypes[i]
}

// setType reports whether the type has changed.
func (c *catalog) setType(i Index, text []byte) (changed bool) {
	if c.Type(i) == string(text) {
		return false
	}
	delete(c.rareTypes, i)
	if was := c.Entry(i).kind; was != rareType {
		c.types.release(was)
	}
	kind, ok := c.types.use(text)
	if !ok {
		kind, c.rareTypes[i] = rareType, string(text)
	}
	c.edit(i).kind = kind
	return true
}

// Place returns the item's place, with its extent.
func (c *catalog) Place(i Index) item.Place {
	e := c.Entry(i)
	place := item.Place{Lat: e.lat, Lon: e.lon, Known: e.is(placed)}
	if e.is(extended) {
		place.Extent = c.extents[i]
	}
	return place
}

func (c *catalog) setPlace(i Index, place item.Place) (changed bool) {
	if place == c.Place(i) {
		return false
	}
	e := c.edit(i)
	e.lat, e.lon = place.Lat, place.Lon
	e.set(placed, place.Known)
	if e.set(extended, place.Extent.Known()); e.is(extended) {
		c.extents[i] = place.Extent
	} else {
		delete(c.extents, i)
	}
	return true
}

// Tombstone returns the signed deletion if the item's version is one, else nil.
func (c *catalog) Tombstone(i Index) *item.Sealed {
	if !c.Entry(i).Deleted {
		return nil
	}
	s, _ := item.Parse(c.Proof(i)) // it parsed when it was learned
	return s
}

func (c *catalog) isNamed(i Index, owner, name string) bool {
	return c.Owner(i) == owner && c.Name(i) == name
}

// Learn adds an item or raises it to a higher version. At the same version it
// takes only the type, the place and a proof; older news changes nothing.
// It touches no disk.
func (c *catalog) Learn(l Listing) (Index, error) { return c.learn(l, c.limits) }

// LearnSaved is Learn for a version that is saved already. It goes on for a while after new names are refused,
// so that crews which have filled the catalog apart can still get level.
func (c *catalog) LearnSaved(l Listing) (Index, error) {
	return c.learn(l, limits{min(c.limits.items+roomForSaved, MaxEntries), c.limits.owners})
}

func (c *catalog) learn(l Listing, most limits) (Index, error) {
	if err := l.check(); err != nil {
		return 0, err
	}
	row := l.row()
	if i, ok := c.Find(row.key); ok && !c.isNamed(i, l.Owner, l.Name) {
		c.refusal = fmt.Errorf("%s/%s has the same key as %s", l.Owner, l.Name, c.describe(i))
		return 0, c.refusal
	}
	i, changed, err := c.merge(&row, most)
	if err != nil {
		c.refusal = err
	}
	if changed == inVersion {
		c.markUnlogged(i)
	} else if changed == inMore {
		c.markRewritten(i)
	}
	return i, err
}

// Refusal says why a well-formed item could not be listed, if that has happened since Open.
func (c *catalog) Refusal() error { return c.refusal }

// difference is how far a row has changed an entry.
type difference int

const (
	inNothing difference = iota
	inVersion            // and in the size and age that go with it
	inMore
)

func (c *catalog) merge(r *row, most limits) (i Index, changed difference, err error) {
	i, known := c.Find(r.key)
	if !known {
		if i, err = c.add(r, most); err != nil {
			return 0, inNothing, err
		}
	}
	if r.version < c.Entry(i).Version {
		return i, inNothing, nil
	}
	e := c.edit(i)
	before := *e
	c.raise(i, r.version, r.hallmark, r.size, r.savedAt)
	c.NotePacked(i, r.packed)
	moved := c.setPlace(i, r.place)
	retyped := c.setType(i, r.kind)
	if len(r.proof) > 0 && !e.Deleted {
		c.proofs.keep(i, r.proof)
	}
	if r.deleted && !e.Deleted {
		if e.Deleted, e.Size, e.Packed = true, 0, 0; !e.is(retired) {
			c.deleted++
		}
	}
	c.mayErase = c.mayErase || r.deleted || retyped && item.RecordAfter(c.Type(i), e.Version) != 0
	if e.Version > before.Version {
		c.Rejudge(i)
	}
	switch {
	case !known || moved || retyped || *e != before && (e.isProved() || before.isProved()):
		changed = inMore
	case *e != before:
		changed = inVersion
	}
	return i, changed, nil
}

// Raise is Learn for a known item, without its text or a proof. It reports whether the
// version was taken, and if so the item no longer counts as deleted.
func (c *catalog) Raise(i Index, version item.Version, hallmark item.Hallmark, size int, savedAt time.Duration) bool {
	proved := c.Entry(i).isProved()
	if version > item.MaxUnsignedVersion || size < 0 || size > item.MaxLargeBytes || !c.raise(i, version, hallmark, size, savedAt) {
		return false
	}
	if c.markUnlogged(i); proved {
		c.markRewritten(i)
	}
	return true
}

// NotePacked says how small the body of the item's version packs, unless bytes is 0. That is unsigned, so it only
// guides ranking and planning: the budget counts the bytes that really come. It is logged with the entry's next change.
func (c *catalog) NotePacked(i Index, bytes int) {
	if e := c.Entry(i); bytes > 0 && bytes < int(e.Size) && bytes != int(e.Packed) && bytes != e.PackedFile() {
		c.edit(i).Packed = int32(bytes)
	}
}

func (c *catalog) raise(i Index, version item.Version, hallmark item.Hallmark, size int, savedAt time.Duration) bool {
	if version <= c.Entry(i).Version {
		return false
	}
	c.Stow(i, false)
	e := c.edit(i)
	if c.leavingBound != nil && e.Version > 0 && c.Guess(i).AtLeast() {
		c.leavingBound(i)
	}
	if e.isProved() {
		c.proofs.drop(i)
	}
	if e.Deleted && !e.is(retired) {
		c.deleted--
	}
	if e.isForgotten() {
		c.recall(i)
	}
	if !c.IsChunk(i) && !e.is(retired) {
		c.sums[e.OwnerID] ^= PageChange(e.Key, e.Version, version)
	}
	e.Version, e.Size, e.SavedAt, e.Deleted = version, int32(size), savedAt, false
	e.Hallmark, e.Packed = hallmark, 0
	c.setMeasuredAt(i, c.guessed)
	c.largest = max(c.largest, size)
	return true
}

func (c *catalog) add(r *row, most limits) (Index, error) {
	if c.count == MaxEntries || c.items() >= most.items && !r.deleted && !bytes.HasPrefix(r.name, []byte(item.ChunkMark)) && !c.covers(r) {
		return 0, ErrCatalogFull
	}
	owner, ok := c.owners.internBelow(most.owners, r.owner)
	if !ok {
		return 0, ErrCatalogFull
	}
	if int(owner) == len(c.ownerIDs) {
		id := item.IDOf(c.owners.strings[owner])
		if c.ownerIDs = append(c.ownerIDs, id); c.OwnerNamed(id) == "" {
			c.ownerOf[id] = owner
		}
	}
	i := Index(c.count)
	c.count++
	c.append(Entry{Key: r.key, OwnerID: c.ownerIDs[owner], owner: ownerNumberOf(owner), nameAt: c.names.add(r.name)})
	c.insert(i)
	c.noteChunk(i)
	return i, nil
}

func (c *catalog) markUnlogged(i Index) {
	if e := c.edit(i); !e.is(unlogged) {
		e.set(unlogged, true)
		c.unlogged = append(c.unlogged, i)
	}
}

func (c *catalog) markRewritten(i Index) {
	c.markUnlogged(i)
	c.edit(i).set(rewritten, true)
}

func (c *catalog) describe(i Index) string {
	if of := c.ItemOf(i); of != i {
		return c.describe(of) + " (one chunk)"
	}
	return c.Owner(i) + "/" + c.Name(i)
}
