package item

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
)

// Where the fields of an encoded commit lie, from its start and from its end.
const (
	versionAt, sizeAt, textsAt = 2, 10, 18

	// SignerBytes is the size of an owner's key with its certificate.
	SignerBytes = 32 + 64
	proofBytes  = sha256.Size + SignerBytes + SignatureBytes

	abridgedTextsAt = textsAt - (sizeAt - versionAt)
)

// Abridged is an encoded commit less what a device can supply that has an earlier version, and has made the new body from it:
// the owner, name, number, digest and signer. That leaves under half.
type Abridged []byte

// Abridge returns the version's commit in that form.
func (s *Sealed) Abridge() Abridged {
	head := s.Head()
	named := textsAt + 1 + len(s.Owner) + 1 + len(s.Name)
	return slices.Concat(head[:versionAt], head[sizeAt:textsAt], head[named:len(head)-proofBytes], s.Signature[:])
}

// Signer returns the key that signed the commit, with its certificate.
func (c *Commit) Signer() []byte { return slices.Concat(c.PublicKey[:], c.Certificate[:]) }

// Size returns the size of the body, or false if a is too short to be a commit's.
func (a Abridged) Size() (int, bool) {
	if len(a) < abridgedTextsAt+SignatureBytes {
		return 0, false
	}
	return int(min(binary.BigEndian.Uint32(a[versionAt:]), MaxLargeBytes)), true
}

// Join supplies what Abridge left out. of is any commit of the same item. It checks no signature.
func (a Abridged) Join(of *Commit, version Version, signer, body []byte) (*Sealed, error) {
	if _, ok := a.Size(); !ok || len(signer) != SignerBytes {
		return nil, ErrMalformed
	}
	head := binary.BigEndian.AppendUint64(slices.Clone(a[:versionAt]), uint64(version))
	head = append(head, a[versionAt:abridgedTextsAt]...)
	for _, text := range [...]string{of.Owner, of.Name} {
		head = append(append(head, byte(len(text))), text...)
	}
	digest, signatureAt := sha256.Sum256(body), len(a)-SignatureBytes
	return Join(slices.Concat(head, a[abridgedTextsAt:signatureAt], digest[:], signer, a[signatureAt:]), body)
}
