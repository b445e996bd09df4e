package store

import (
	"errors"
	"time"

	"example.com/cairn/internal/model/item"
)

// Listing is news of an item.
type Listing struct {
	Owner, Name, Type string
	Place             item.Place
	Version           item.Version
	Hallmark          item.Hallmark
	Size              int
	Packed            int // see NotePacked
	SavedAt           time.Duration
	Proof             *item.Commit // verified; only of a deletion, or of a version above item.MaxUnsignedVersion
}

// ListingOf returns the news that a verified version amounts to. It needs only the commit.
func ListingOf(s *item.Sealed, savedAt time.Duration) Listing {
	l := Listing{Owner: s.Owner, Name: s.Name, Type: s.Type, Place: s.Place, Version: s.Version, Hallmark: s.Hallmark(), Size: s.Size, Packed: s.PackedBytes(), SavedAt: savedAt}
	if s.Deleted || s.Version > item.MaxUnsignedVersion {
		l.Proof = &s.Commit
	}
	return l
}

func (l *Listing) check() error {
	if l.Version > item.MaxVersion || l.Size < 0 || l.Size > item.MaxLargeBytes {
		return errors.New("the version or the size is out of range")
	}
	if p := l.Proof; p == nil && l.Version > item.MaxUnsignedVersion {
		return errors.New("so high a version needs its owner's signature")
	} else if p != nil && (p.Version != l.Version || p.Owner != l.Owner || p.Name != l.Name) {
		return errors.New("the proof is not of this item at this version")
	}
	return errors.Join(item.CheckOwner(l.Owner), item.CheckStoredName(l.Name, l.Version, l.Size), item.CheckType(l.Type))
}

// row is a listing whose text may still lie in the log's bytes.
type row struct {
	key               item.Key
	owner, name, kind []byte
	place             item.Place
	version           item.Version
	hallmark          item.Hallmark
	size, packed      int
	savedAt           time.Duration
	proof             []byte
	deleted           bool
}

func (l *Listing) row() row {
	r := row{key: item.KeyOf(l.Owner, l.Name), owner: []byte(l.Owner), name: []byte(l.Name), kind: []byte(l.Type),
		place: l.Place, version: l.Version, hallmark: l.Hallmark, size: l.Size, packed: l.Packed, savedAt: l.SavedAt}
	if l.Proof != nil {
		r.proof, r.deleted = l.Proof.Append(nil), l.Proof.Deleted
	}
	return r
}
