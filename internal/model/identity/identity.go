// Package identity makes and checks the keys of an incident and its devices.
// Only an owner's key makes a version, and any enrolled device can check one.
package identity

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"

	"example.com/cairn/internal/model/item"
)

// Reasons why a version is refused.
var (
	ErrNotEnrolled  = errors.New("its owner is not enrolled in this incident")
	ErrBadSignature = errors.New("its owner did not sign it")
	ErrBadDigest    = errors.New("its body is not the one that was signed")
)

// Incident can enrol devices. It stays with whoever runs the incident.
type Incident struct {
	Name string
	ID   string // tells apart incidents of the same name
	// Revocation is all that has been revoked so far.
	Revocation Revocation

	key      ed25519.PrivateKey
	radioKey [32]byte
	passed   *memo
}

// NewIncident makes an incident's keys from random.
func NewIncident(name string, random io.Reader) (*Incident, error) {
	var secrets [64]byte
	if _, err := io.ReadFull(random, secrets[:]); err != nil {
		return nil, fmt.Errorf("making the incident's keys: %w", err)
	}
	return incidentFrom(name, secrets[:32], [32]byte(secrets[32:]))
}

func incidentFrom(name string, seed []byte, radioKey [32]byte) (*Incident, error) {
	if item.CheckName(name) != nil {
		return nil, fmt.Errorf("an incident's name must be 1 to %d bytes of UTF-8 without control characters", item.MaxNameBytes)
	}
	key := ed25519.NewKeyFromSeed(seed)
	return &Incident{Name: name, ID: incidentID(publicOf(key)), key: key, radioKey: radioKey, passed: newMemo(sharedMemoSize)}, nil
}

// Enroll makes a device's identity from random, or for a revoked name that of its replacement.
// It does not know which names are taken; EnrollInto does.
func (in *Incident) Enroll(device string, random io.Reader) (*Identity, error) {
	if err := item.CheckOwner(device); err != nil {
		return nil, err
	}
	seed := make([]byte, ed25519.SeedSize)
	if _, err := io.ReadFull(random, seed); err != nil {
		return nil, fmt.Errorf("making the device's key: %w", err)
	}
	key := ed25519.NewKeyFromSeed(seed)
	if replaced, found := in.Revocation.Find(device); found {
		key = in.successor(replaced)
	}
	id := &Identity{
		Device: device, DeviceID: item.IDOf(device), Incident: in.Name, IncidentID: in.ID, RadioKey: in.radioKey,
		Revocation: in.Revocation, key: key, incidentKey: publicOf(in.key), passed: in.passed,
		certificate: [64]byte(ed25519.Sign(in.key, certified(device, publicOf(key)))),
	}
	in.certifyTiers(id)
	return id, nil
}

// Verify checks that s is a whole version that its owner signed.
func (in *Incident) Verify(s *item.Sealed) error {
	return (&Identity{key: in.key, incidentKey: publicOf(in.key), passed: in.passed}).Verify(s)
}

// Identity is what one device needs to take part. It is safe for concurrent use.
type Identity struct {
	Device     string
	DeviceID   item.DeviceID
	Incident   string // the incident's name
	IncidentID string
	RadioKey   [32]byte   // the incident's first
	Revocation Revocation // as it stood when the device was enrolled

	key         ed25519.PrivateKey
	certificate [64]byte
	higherTiers [][]byte // certificates, see tierOf
	incidentKey [32]byte
	passed      *memo
}

// Seal signs c as this device's version with the given body, which it packs or copies.
// It fills in Owner, Size, Digest and the keys. The rest must pass Commit.Check.
// A commit that is large keeps its size, and the body is then its list.
func (id *Identity) Seal(c item.Commit, body []byte) *item.Sealed {
	return id.SealStored(c, body, c.Store(body))
}

// SealStored is Seal for a caller that has the body's stored form already.
func (id *Identity) SealStored(c item.Commit, body, stored []byte) *item.Sealed {
	if c.Digest = sha256.Sum256(body); !c.IsLarge() {
		c.Size = len(body)
	}
	c = *id.Sign(c)
	head := c.Append(nil)
	bytes := append(append(make([]byte, 0, len(head)+len(stored)), head...), stored...)
	return &item.Sealed{Commit: c, Stored: bytes[len(head):], Bytes: bytes}
}

// Sign is Seal for a body of which c already has the size and digest.
func (id *Identity) Sign(c item.Commit) *item.Commit {
	c.Owner, c.PublicKey, c.Certificate = id.Device, publicOf(id.key), id.certificateFor(c.Version)
	c.Signature = [64]byte(ed25519.Sign(id.key, id.signed(c.Append(nil))))
	return &c
}

// Verify checks that s is a whole version that its owner signed.
func (id *Identity) Verify(s *item.Sealed) error {
	if err := id.VerifyCommit(&s.Commit); err != nil {
		return err
	}
	if !s.MatchesDigest() {
		return ErrBadDigest
	}
	return nil
}

// VerifyCommit checks that c's owner is enrolled in this incident and signed c.
func (id *Identity) VerifyCommit(c *item.Commit) error {
	if err := c.Check(); err != nil {
		return err
	}
	if !id.passed.verify(id.incidentKey, certifiedFor(tierOf(c.Version), c.Owner, c.PublicKey), c.Certificate) {
		if mostlyEqual(c.PublicKey, publicOf(id.key)) {
			return ErrBadSignature // this device's own commit, damaged: it must not pass for another incident's
		}
		return ErrNotEnrolled
	}
	if !id.passed.verify(c.PublicKey, id.signed(c.Append(make([]byte, 0, item.MaxHeadBytes))), c.Signature) {
		return ErrBadSignature
	}
	return nil
}

// mostlyEqual reports whether two keys share half their bytes, as no two that were drawn apart do.
func mostlyEqual(a, b [32]byte) bool {
	equal := 0
	for i := range a {
		if a[i] == b[i] {
			equal++
		}
	}
	return equal >= len(a)/2
}

// signed returns what an owner signs, given an encoded commit.
func (id *Identity) signed(head []byte) []byte {
	message := append([]byte("cairn commit\n"), id.incidentKey[:]...)
	return append(message, head[:len(head)-item.SignatureBytes]...)
}

// certified returns what the incident signs to enrol a device.
func certified(device string, key [32]byte) []byte {
	return append(append([]byte("cairn device\n"), key[:]...), device...)
}

func publicOf(key ed25519.PrivateKey) [32]byte {
	return [32]byte(key.Public().(ed25519.PublicKey))
}

func incidentID(key [32]byte) string { return hex.EncodeToString(key[:8]) }
