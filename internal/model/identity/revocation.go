package identity

import (
	"bytes"
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

// MaxListBytes lets a list travel in one packet of a link.
const MaxListBytes = 60_000

// Reasons why a revocation is not made, or not taken.
var (
	ErrListFull  = errors.New("the list of revoked devices is full; make a new incident")
	ErrNotByBase = errors.New("it was changed, or is from another incident")
)

// Revoked says that a name's keys are revoked up to a generation. A name's first key is generation 1.
type Revoked struct {
	Device     string
	Generation int

	// successor begins the key of the next generation. Base keeps no record of a first key, so it names the one key
	// that stays valid. Four bytes do, since they only tell apart keys that base itself has certified for this name.
	successor [4]byte
}

// List is all that base has revoked, under its signature. The zero List revokes nobody.
type List struct {
	Revoked []Revoked // by name
	Bytes   []byte

	radioKeyDigest [16]byte
}

// Revocation is a list with the radio key that goes with it. Only the key is secret.
type Revocation struct {
	List
	RadioKey [32]byte
	// Unreplaced are the names on the list that had no replacement in the folder that its file came from. No signature covers them.
	Unreplaced []string
}

// Find returns what the list says of a name.
func (l List) Find(device string) (Revoked, bool) {
	if at, found := l.search(device); found {
		return l.Revoked[at], true
	}
	return Revoked{}, false
}

func (l List) search(device string) (at int, found bool) {
	return slices.BinarySearchFunc(l.Revoked, device, func(r Revoked, device string) int { return strings.Compare(r.Device, device) })
}

// Flags reports whether a version is a revoked key's write.
func (l List) Flags(c *item.Commit) bool { return c.Unvouched || l.Revokes(c.Owner, c.PublicKey) }

// Revokes reports whether a key that was certified for a name is revoked.
func (l List) Revokes(device string, key [32]byte) bool {
	r, listed := l.Find(device)
	return listed && !bytes.HasPrefix(key[:], r.successor[:])
}

// Devices returns the names on the list.
func (l List) Devices() []string { return List{}.Lacks(l) }

// Keys counts the keys that are revoked. A later list of the same folder has more.
func (l List) Keys() (keys int) {
	for _, r := range l.Revoked {
		keys += r.Generation
	}
	return keys
}

// Lacks returns the names for which other revokes more than l does.
func (l List) Lacks(other List) (devices []string) {
	for _, theirs := range other.Revoked {
		if ours, _ := l.Find(theirs.Device); ours.Generation < theirs.Generation {
			devices = append(devices, theirs.Device)
		}
	}
	return devices
}

// GoesWith reports whether this is the radio key that base made for the list.
func (l List) GoesWith(radioKey [32]byte) bool { return digestOf(radioKey) == l.radioKeyDigest }

func digestOf(radioKey [32]byte) [16]byte {
	sum := sha256.Sum256(radioKey[:])
	return [16]byte(sum[:])
}

// ParseList checks that this incident's base signed a list, which it copies.
func (id *Identity) ParseList(signed []byte) (List, error) {
	end := len(signed) - ed25519.SignatureSize
	if end < 0 || !ed25519.Verify(id.incidentKey[:], listed(signed[:end]), signed[end:]) {
		return List{}, ErrNotByBase
	}
	l, r := List{Bytes: bytes.Clone(signed)}, wire.NewReader(signed[:end])
	for copy(l.radioKeyDigest[:], r.Raw(len(l.radioKeyDigest))); r.More(); {
		// A list is taken even if its further fields are too new, since to refuse it would keep a lost device trusted.
		if r.SkipFurther(); !r.More() {
			break
		}
		entry := Revoked{Device: r.String(item.MaxOwnerBytes), Generation: int(r.Uint(math.MaxInt32))}
		copy(entry.successor[:], r.Raw(len(entry.successor)))
		l.Revoked = append(l.Revoked, entry)
	}
	return l, nil
}

// ParseRevocation checks a list, and that the radio key goes with it.
func (id *Identity) ParseRevocation(signed, radioKey []byte) (Revocation, error) {
	l, err := id.ParseList(signed)
	if err != nil || len(radioKey) != 32 || !l.GoesWith([32]byte(radioKey)) {
		return Revocation{}, ErrNotByBase
	}
	return Revocation{List: l, RadioKey: [32]byte(radioKey)}, nil
}

// listed returns what the incident signs to revoke devices.
func listed(body []byte) []byte { return append([]byte("cairn revoked\n"), body...) }

// Revoke revokes the present key of each name. The result also has all that was revoked before.
func (in *Incident) Revoke(devices ...string) (Revocation, error) {
	next := List{Revoked: slices.Clone(in.Revocation.Revoked)}
	for _, device := range devices {
		at, found := next.search(device)
		if !found {
			next.Revoked = slices.Insert(next.Revoked, at, Revoked{Device: device})
		}
		r := &next.Revoked[at]
		r.Generation++
		key := publicOf(in.successor(*r))
		r.successor = [4]byte(key[:])
	}
	var entries wire.Writer
	for _, r := range next.Revoked {
		entries.String(r.Device)
		entries.Uint(uint64(r.Generation))
		entries.Raw(r.successor[:])
	}
	radioKey := in.derive("radio key\n" + string(entries))
	next.radioKeyDigest = digestOf(radioKey)
	body := slices.Concat(next.radioKeyDigest[:], entries)
	if next.Bytes = append(body, ed25519.Sign(in.key, listed(body))...); len(next.Bytes) > MaxListBytes {
		return Revocation{}, ErrListFull
	}
	in.Revocation = Revocation{List: next, RadioKey: radioKey}
	return in.Revocation, nil
}

func (in *Incident) successor(r Revoked) ed25519.PrivateKey {
	seed := in.derive(fmt.Sprintf("device key\n%d\n%s", r.Generation+1, r.Device))
	return ed25519.NewKeyFromSeed(seed[:])
}

// derive makes secrets that base need not store, and on which two copies of its folder agree.
func (in *Incident) derive(purpose string) [32]byte {
	secret, _ := hkdf.Key(sha256.New, in.key.Seed(), nil, "cairn "+purpose, 32) // fails only for lengths far beyond this
	return [32]byte(secret)
}

// RevokedBy reports whether a list revokes this device's own key.
func (id *Identity) RevokedBy(l List) bool { return l.Revokes(id.Device, publicOf(id.key)) }

// Generation is 1 for the first device of a name, and one more for each replacement.
func (id *Identity) Generation() int {
	replaced, _ := id.Revocation.Find(id.Device)
	return replaced.Generation + 1
}

// FullName tells a replacement from the devices that had its name before.
func (id *Identity) FullName() string {
	if id.Generation() == 1 {
		return id.Device
	}
	return fmt.Sprintf("%s/generation %d", id.Device, id.Generation())
}

// Signed reports whether a verified commit is under this device's own key, and not that of one that it replaces.
func (id *Identity) Signed(c *item.Commit) bool { return c.PublicKey == publicOf(id.key) }
