// Package delta makes an edit smaller for the air, as a patch against an older version.
package delta

import (
	"errors"
	"slices"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

// ErrMalformed means that bytes are not a patch, or that the result would be too large.
var ErrMalformed = errors.New("malformed patch")

// A patch keeps the start and the end of the old version, and gives the middle
// in one of these forms.
const (
	middlePlain  = iota
	middlePacked // zstd, with the old middle as its dictionary
)

// Make returns a patch that turns old into new, or nil if it would be no smaller
// than new. An edit in one place costs its own bytes and needs no zstd to apply.
func Make(old, new []byte) []byte {
	prefix, suffix, shorter := 0, 0, min(len(old), len(new))
	for prefix < shorter && old[prefix] == new[prefix] {
		prefix++
	}
	for prefix+suffix < shorter && old[len(old)-1-suffix] == new[len(new)-1-suffix] {
		suffix++
	}
	form, middle := byte(middlePlain), new[prefix:len(new)-suffix]
	if packed := compress(middle, old[prefix:len(old)-suffix]); packed != nil {
		form, middle = middlePacked, packed
	}
	var patch wire.Writer
	patch.Byte(form)
	patch.Uint(uint64(prefix))
	patch.Uint(uint64(suffix))
	if len(patch)+len(middle) >= len(new) {
		return nil
	}
	return append(patch, middle...)
}

// Apply returns the new version in a new slice of at most item.MaxSealedBytes.
// A patch for another old version may give wrong bytes, so the caller must check them.
func Apply(old, patch []byte) ([]byte, error) {
	r := wire.NewReader(patch)
	form, prefix := r.Byte(), int(r.Uint(uint64(len(old))))
	suffix := int(r.Uint(uint64(len(old) - prefix)))
	middle, room := r.Rest(), item.MaxSealedBytes-prefix-suffix
	if !r.OK() || form > middlePacked {
		return nil, ErrMalformed
	}
	if form == middlePacked {
		var err error
		if middle, err = decompress(middle, old[prefix:len(old)-suffix], room); err != nil {
			return nil, err
		}
	}
	if len(middle) > room {
		return nil, ErrMalformed
	}
	return slices.Concat(old[:prefix], middle, old[len(old)-suffix:]), nil
}
