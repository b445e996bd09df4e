package item

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"
)

// Limits on a commit.
const (
	MaxAncestors     = 8
	MaxPassed        = 15
	maxFormat1Writes = 4

	// SignatureBytes is the size of the signature that ends an encoded commit.
	SignatureBytes = 64
	// MaxHeadBytes bounds the size of an encoded commit.
	MaxHeadBytes = fixedHeadBytes + MaxOwnerBytes + MaxNameBytes + MaxTypeBytes + placeBytes + MaxAncestors*12 + lineageBytes + restoreBytes + 1 + maxExtraBytes
	// MaxSealedBytes bounds a commit and its body together.
	MaxSealedBytes = MaxHeadBytes + MaxBodyBytes

	fixedHeadBytes = 2 + 8 + 4 + 4 + 3 + 1 + 32 + 32 + 64 + SignatureBytes
	placeBytes     = 6 * 4 // with an extent
	lineageBytes   = 3 * 8
	restoreBytes   = 8 + 5

	// MaxRestoredAge bounds Restore.Age.
	MaxRestoredAge = (1<<40 - 1) * time.Millisecond
)

const (
	flagDeleted = 1 << iota
	flagPlace
	flagAgain
	flagExtent
	flagRestore
	flagUnvouched
	flagOverwrites
	flagSupplants
)

// restoreOwn shares the field of Restore.Over, since the flags are all taken.
const restoreOwn = 1 << 63

// ErrMalformed means that bytes are not a commit, or not one with its whole body.
var ErrMalformed = errors.New("malformed commit")

// Mark names a write, however often it is sent or signed.
type Mark uint64

// Ancestor is the last version of another line that a commit descends from.
type Ancestor struct {
	Line uint32
	Last Version
}

// Restore places a version that brings back an earlier one. Neither its number nor its age, which is that one's, tells when it was written.
type Restore struct {
	Over       Version       // the highest that its owner knew of, or the one that it brings back if that is higher. 0 if it restores nothing
	Age        time.Duration // that it had when it was restored, in whole milliseconds
	Overwrites bool          // Over is another version than the one that it brings back
	Own        bool          // the disk that signed it had also written what it brings back
}

// Commit is an owner's signed statement of one version. Any device of the
// incident can check it with nothing else at hand.
type Commit struct {
	Owner, Name, Type string
	Place             Place
	Version           Version
	Deleted           bool
	Size              int      // of the body
	Digest            [32]byte // SHA-256 of the body, or of its List if it is large

	Line     uint32     // shared by versions that one run of the owner signed, each over the last
	Ancestry []Ancestor // newest first, at most MaxAncestors

	// A commit with no Mark is of format 1, and has none of these five.
	Mark     Mark
	Parent   Version  // that it replaces, or 0
	KeepFrom Version  // set only by earlier releases, which kept its ancestors from this one up for a day
	Again    bool     // it is its parent's write, signed again
	Passed   []uint32 // the low bits of the marks of the writes that it has taken the place of, newest first

	Restore   Restore
	Unvouched bool // it is a revoked key's write, signed again only to put it in its place, so it keeps that one's flag
	Supplants bool // it is a replacement's write, first sent after it took the lost device's place
	Extra     Extra

	format1Writes []uint32 // only there for the signature

	PublicKey   [32]byte // the owner's
	Certificate [64]byte // the incident's signature on Owner and PublicKey
	Signature   [64]byte // the owner's signature on all the rest
}

// Key returns the key of the commit's item.
func (c *Commit) Key() Key { return KeyOf(c.Owner, c.Name) }

// Pass adds a write to Passed, if the commit has room. It is called once the other fields are set.
func (c *Commit) Pass(mark Mark) {
	if len(c.Passed) < MaxPassed && !c.Passes(mark) && len(c.Append(nil))-len(c.Owner)+MaxOwnerBytes+4 <= MaxHeadBytes {
		c.Passed = append(c.Passed, uint32(mark))
	}
}

// Passes reports whether the commit names a write as one that it has taken the place of.
func (c *Commit) Passes(mark Mark) bool { return slices.Contains(c.Passed, uint32(mark)) }

// IsRestored reports whether c brings back an earlier version with that one's age.
func (c *Commit) IsRestored() bool { return c.Restore.Over != 0 }

// Follows reports whether the owner had seen old when it signed c.
func (c *Commit) Follows(old *Commit) bool {
	if c.Line == old.Line && c.Version > old.Version {
		return true
	}
	return slices.ContainsFunc(c.Ancestry, func(a Ancestor) bool {
		return a.Line == old.Line && a.Last >= old.Version
	})
}

// Check says which of the commit's fields is out of bounds, if any is.
func (c *Commit) Check() error {
	switch {
	case c.Version == 0 || c.Version > MaxVersion:
		return fmt.Errorf("version %d is out of range", c.Version)
	case c.Size < 0 || c.Size > MaxLargeBytes:
		return fmt.Errorf("the body has %d bytes, and the limit is %d", c.Size, MaxLargeBytes)
	case c.Deleted && c.Size > 0:
		return errors.New("a deletion has a body")
	case c.Place.Extent.Known() && !c.Place.Known:
		return errors.New("the commit has an extent but no place")
	case len(c.Ancestry) > MaxAncestors || len(c.format1Writes) > maxFormat1Writes,
		len(c.Passed) > MaxPassed, len(c.Passed) > 0 && len(c.Append(nil)) > MaxHeadBytes:
		return errors.New("the commit's history is too long")
	case !c.Extra.Whole() || !c.hasRoomForExtra():
		return errors.New("the commit's further fields are cut short or too long")
	case !c.Extra.Understood():
		return ErrTooNew
	case max(c.Parent, c.KeepFrom) >= c.Version:
		return errors.New("the commit replaces a version that is not below it")
	case c.Restore.Over > MaxVersion || c.Restore.Age < 0 || c.Restore.Age > MaxRestoredAge:
		return errors.New("what the commit restores is out of range")
	case c.Mark == 0 && (c.Parent != 0 || c.KeepFrom != 0 || c.Again || c.Passed != nil || c.Extra != ""), c.Mark != 0 && c.format1Writes != nil:
		return errors.New("the commit mixes two formats")
	}
	return errors.Join(CheckOwner(c.Owner), c.checkName(), CheckType(c.Type))
}

func (c *Commit) format() byte {
	switch {
	case c.Mark == 0:
		return 1
	case c.Extra == "":
		return 2
	}
	return 3
}

func (c *Commit) flags() (flags byte) {
	if c.Deleted {
		flags |= flagDeleted
	}
	if c.Place.Known {
		flags |= flagPlace
	}
	if c.Again {
		flags |= flagAgain
	}
	if c.Place.Extent.Known() {
		flags |= flagExtent
	}
	if c.IsRestored() {
		flags |= flagRestore
	}
	if c.IsRestored() && c.Restore.Overwrites {
		flags |= flagOverwrites
	}
	if c.Unvouched {
		flags |= flagUnvouched
	}
	if c.Supplants {
		flags |= flagSupplants
	}
	return flags
}

// Append appends the commit's one and only encoding. Numbers are big-endian.
//
//	1 + 1         format (1 to 3); flags (1 deletion, 2 place, 4 signed again, 8 extent, 16 restored, 32 unvouched, 64 restored over another, 128 supplants)
//	8 + 4 + 4     version, body size, line
//	1 + n each    owner, name and content type, in UTF-8
//	4 + 4         if flagged, latitude and longitude in 1e-7 degrees
//	4 each        if flagged, south, west, north and east likewise
//	1             counts of ancestors (high 4 bits) and hashes
//	4 + 8 each    up to 8 ancestors: line, last version seen
//	4 each        format 1: up to 4 hashes of writes; from 2: up to 15 of passed writes
//	8 + 8 + 8     from format 2: the write's mark, parent, first ancestor to keep
//	8 + 5         if flagged, the version that it was restored over (top bit: by the disk that wrote it), and its age then in milliseconds
//	1 + n         format 3: further fields, each a tag, a length and so many bytes
//	32 + 32 + 64  the body's SHA-256, the owner's Ed25519 key, its certificate
//	64            signature on the incident's key and the above
func (c *Commit) Append(b []byte) []byte {
	b = append(b, c.format(), c.flags())
	b = binary.BigEndian.AppendUint64(b, uint64(c.Version))
	b = binary.BigEndian.AppendUint32(b, uint32(c.Size))
	b = binary.BigEndian.AppendUint32(b, c.Line)
	for _, text := range [...]string{c.Owner, c.Name, c.Type} {
		b = append(append(b, byte(len(text))), text...)
	}
	if c.Place.Known {
		b = binary.BigEndian.AppendUint32(b, uint32(c.Place.Lat))
		b = binary.BigEndian.AppendUint32(b, uint32(c.Place.Lon))
	}
	if e := c.Place.Extent; e.Known() {
		for _, edge := range [...]int32{e.South, e.West, e.North, e.East} {
			b = binary.BigEndian.AppendUint32(b, uint32(edge))
		}
	}
	hashes := slices.Concat(c.format1Writes, c.Passed)
	b = append(b, byte(len(c.Ancestry)<<4|len(hashes)))
	for _, a := range c.Ancestry {
		b = binary.BigEndian.AppendUint32(b, a.Line)
		b = binary.BigEndian.AppendUint64(b, uint64(a.Last))
	}
	for _, w := range hashes {
		b = binary.BigEndian.AppendUint32(b, w)
	}
	if c.format() >= 2 {
		for _, field := range [...]uint64{uint64(c.Mark), uint64(c.Parent), uint64(c.KeepFrom)} {
			b = binary.BigEndian.AppendUint64(b, field)
		}
	}
	if c.IsRestored() {
		over := uint64(c.Restore.Over)
		if c.Restore.Own {
			over |= restoreOwn
		}
		b = binary.BigEndian.AppendUint64(b, over)
		b = append(b, binary.BigEndian.AppendUint64(nil, uint64(c.Restore.Age.Milliseconds()))[3:]...)
	}
	if c.format() == 3 {
		b = append(append(b, byte(len(c.Extra))), c.Extra...)
	}
	b = append(b, c.Digest[:]...)
	b = append(b, c.PublicKey[:]...)
	b = append(b, c.Certificate[:]...)
	return append(b, c.Signature[:]...)
}

// ParseHead decodes the commit that b starts with. It checks no signature.
func ParseHead(b []byte) (c *Commit, rest []byte, err error) {
	c = new(Commit)
	if rest, err = c.parse(b); err != nil {
		return nil, nil, err
	}
	return c, rest, nil
}

func (c *Commit) parse(b []byte) (rest []byte, err error) {
	f := fields{rest: b}
	format, flags := f.number(1), f.number(1)
	c.Deleted, c.Again, c.Unvouched = flags&flagDeleted != 0, flags&flagAgain != 0, flags&flagUnvouched != 0
	c.Supplants = flags&flagSupplants != 0
	c.Version, c.Size, c.Line = Version(f.number(8)), int(f.number(4)), uint32(f.number(4))
	c.Owner, c.Name, c.Type = f.text(), f.text(), f.text()
	if flags&flagPlace != 0 {
		c.Place = Place{Lat: int32(f.number(4)), Lon: int32(f.number(4)), Known: true}
	}
	if flags&flagExtent != 0 {
		c.Place.Extent = Extent{int32(f.number(4)), int32(f.number(4)), int32(f.number(4)), int32(f.number(4))}
	}
	counts := f.number(1)
	for range counts >> 4 {
		c.Ancestry = append(c.Ancestry, Ancestor{uint32(f.number(4)), Version(f.number(8))})
	}
	for range counts & 15 {
		c.format1Writes = append(c.format1Writes, uint32(f.number(4)))
	}
	if format >= 2 {
		c.Passed, c.format1Writes = c.format1Writes, nil
		c.Mark, c.Parent, c.KeepFrom = Mark(f.number(8)), Version(f.number(8)), Version(f.number(8))
	}
	if flags&flagRestore != 0 {
		over := f.number(8)
		c.Restore = Restore{Version(over &^ restoreOwn), time.Duration(f.number(5)) * time.Millisecond, flags&flagOverwrites != 0, over&restoreOwn != 0}
	}
	if format == 3 {
		c.Extra = Extra(f.text())
	}
	for _, field := range [...][]byte{c.Digest[:], c.PublicKey[:], c.Certificate[:], c.Signature[:]} {
		copy(field, f.take(len(field)))
	}
	if f.short || format != uint64(c.format()) || flags != uint64(c.flags()) {
		return nil, ErrMalformed
	}
	if err := c.Check(); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	return f.rest, nil
}

// fields takes a commit's fixed-width fields one after another.
type fields struct {
	rest  []byte
	short bool
}

func (f *fields) take(n int) (b []byte) {
	if n > len(f.rest) {
		f.rest, f.short = nil, true
		return nil
	}
	b, f.rest = f.rest[:n], f.rest[n:]
	return b
}

func (f *fields) number(width int) (v uint64) {
	for _, b := range f.take(width) {
		v = v<<8 | uint64(b)
	}
	return v
}

func (f *fields) text() string { return string(f.take(int(f.number(1)))) }
