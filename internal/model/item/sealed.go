package item

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"

	"example.com/cairn/internal/storage/pack"
)

// Sealed is one whole version. Nobody changes it, or its bytes, once it is made.
//
// The commit signs the true body, and says nothing of how it is stored. So any device may pack a version, or unpack it.
type Sealed struct {
	Commit
	Stored []byte // the body, packed if that is shorter, or the List of a large one; points into Bytes
	Bytes  []byte // the encoded commit, then Stored: the form on the disk and on the air
}

// Parse decodes a whole version, packed or not, without copying it. It checks no signature or digest.
func Parse(b []byte) (*Sealed, error) {
	s := &Sealed{Bytes: b}
	var err error
	if s.Stored, err = s.parse(b); err != nil {
		return nil, err
	}
	if !s.fits() {
		return nil, fmt.Errorf("%w: %d bytes of a body of %d", ErrMalformed, len(s.Stored), s.Size)
	}
	return s, nil
}

func (s *Sealed) fits() bool {
	if s.IsLarge() {
		_, ok := ParseList(s.Stored, s.Size)
		return ok
	}
	return pack.Fits(s.Stored, s.Size)
}

// Store returns the form in which the commit's body, or its list, is stored.
func (c *Commit) Store(body []byte) []byte {
	if c.IsLarge() {
		return body
	}
	return pack.Pack(body)
}

func (s *Sealed) unpack() ([]byte, error) {
	if s.IsLarge() {
		return s.Stored, nil
	}
	return pack.Unpack(s.Stored, s.Size)
}

// Join makes a version of an encoded commit and its true body, which it packs. It checks no signature or digest.
func Join(head, body []byte) (*Sealed, error) {
	c, _, err := ParseHead(head)
	if err != nil {
		return nil, err
	}
	return Parse(slices.Concat(head, c.Store(body)))
}

// Head returns the encoded commit alone.
func (s *Sealed) Head() []byte {
	n := len(s.Bytes) - len(s.Stored)
	return s.Bytes[:n:n]
}

// Body returns the true body, or the list of a large one, which the caller must not change. A packed one is unpacked at every call.
// Only a version that has not been verified can fail to unpack, and then gives nil.
func (s *Sealed) Body() []byte {
	body, _ := s.unpack()
	return body
}

// MatchesDigest reports whether the body is the one that the commit describes.
func (s *Sealed) MatchesDigest() bool {
	body, err := s.unpack()
	return err == nil && sha256.Sum256(body) == s.Digest
}

// PackedBytes returns the size of the packed body, or 0 if it is not packed.
func (s *Sealed) PackedBytes() int {
	if len(s.Stored) < s.Size {
		return len(s.Stored)
	}
	return 0
}

// Packed returns the version as a device stores it today, though it may come from an export or an earlier release's folder.
func (s *Sealed) Packed() *Sealed {
	if s.PackedBytes() > 0 {
		return s
	}
	return s.storedAs(pack.Pack(s.Stored))
}

// Repacked undoes WithoutTextForm.
func (s *Sealed) Repacked() *Sealed {
	if s.IsLarge() || pack.IsText(s.Stored, s.Size) {
		return s
	}
	return s.storedAs(pack.Pack(s.Body()))
}

// WithoutTextForm returns a verified version packed so that every release can unpack it.
func (s *Sealed) WithoutTextForm() *Sealed {
	if s.IsLarge() || s.PackedBytes() > 0 && !pack.IsText(s.Stored, s.Size) {
		return s
	}
	return s.storedAs(pack.Zstd(s.Body()))
}

// Plain returns a verified version with its true body, as exports have it.
func (s *Sealed) Plain() *Sealed { return s.storedAs(s.Body()) }

func (s *Sealed) storedAs(stored []byte) *Sealed {
	if bytes.Equal(stored, s.Stored) {
		return s
	}
	b := slices.Concat(s.Head(), stored)
	return &Sealed{Commit: s.Commit, Stored: b[len(s.Head()):], Bytes: b}
}
