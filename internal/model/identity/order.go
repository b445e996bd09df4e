package identity

import (
	"crypto/ed25519"
	"slices"
)

// SignOrder appends the office's signature to the text of a retirement.
func (in *Incident) SignOrder(text []byte) []byte {
	return slices.Concat(text, ed25519.Sign(in.key, ordered(text)))
}

// ReadOrder returns that text, and whether this incident's office has signed it.
func (id *Identity) ReadOrder(signed []byte) (text []byte, ok bool) {
	end := len(signed) - ed25519.SignatureSize
	if end < 0 || !ed25519.Verify(id.incidentKey[:], ordered(signed[:end]), signed[end:]) {
		return nil, false
	}
	return signed[:end], true
}

func ordered(text []byte) []byte { return append([]byte("cairn retired\n"), text...) }
