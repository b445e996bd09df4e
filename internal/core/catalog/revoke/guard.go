// Package revoke spreads the incident's list of revoked devices, and the radio key that goes with it.
//
// A device takes a list only together with its key, and from then on hears only devices that have done the same.
// Whatever these hold of a revoked device they accepted before they knew, so no other package needs to check for it.
package revoke

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"strings"
	"time"

	"example.com/cairn/internal/model/identity"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
)

const (
	note = "revocation"
	// rivalFor is how long a list from another copy of the incident's folder is reported after it was last heard.
	rivalFor = time.Minute
)

// ErrRival means that each of two lists revokes a device that the other does not.
var ErrRival = errors.New("it is from another copy of the incident's folder")

// Config joins a Guard to the rest of a device.
type Config struct {
	Identity   *identity.Identity
	Store      *store.Store
	Cipher     *wire.Cipher
	Out        *wire.Outbox
	Rand       *rand.Rand // must be fit for keys
	Neighbours func() int
}

// Guard is one device's knowledge of revocations. It sends nothing until there is one.
type Guard struct {
	Config
	held      identity.Revocation
	heldSum   uint32                 // of its bytes
	ids       map[item.DeviceID]bool // of its names
	shutOut   bool                   // it revokes this device
	witnessed int                    // how many keys its disk says that it has known to be revoked
	takenAt   time.Duration
	emptyAt   time.Duration // the start, if the disk was empty or put back
	offers    offers
	request   request
	puzzles   []*puzzle     // the latest heard of last
	partsAt   time.Duration // when it may send parts again

	disputed   []string // the names on which it differs from a rival list
	rivalUntil time.Duration
}

// New puts the latest radio key that the device has into its cipher.
func New(c Config, now time.Duration) *Guard {
	g := &Guard{Config: c, offers: offers{due: wire.Never, restUntil: now}, request: request{due: wire.Never}, partsAt: now}
	if g.emptyAt = wire.LongAgo; c.Store.Len() == 0 || c.Store.FoundCopied() {
		g.emptyAt = now
	}
	witness := c.Store.Witness()
	g.witnessed = witness.Keys
	for _, text := range [][]byte{c.Store.Note(note), witness.Text} {
		if takenAt, r, ok := g.decode(text); ok && r.Keys() > g.held.Keys() {
			g.use(takenAt, r)
		}
	}
	if g.Forgot() {
		g.Cipher.Rekey(g.secret())
	} else if g.held.Bytes != nil {
		_ = g.save() // whichever of the two was lost; the next start tries again
	}
	_ = g.Take(now, c.Identity.Revocation) // a rival is reported once it is heard on the air
	return g
}

// Forgot reports whether the device has lost a list that it once had. Not knowing whom to shut out, it shuts out everybody.
func (g *Guard) Forgot() bool { return g.held.Keys() < g.witnessed }

// Miss takes word that the device once had a list, of unknown length.
func (g *Guard) Miss() {
	if g.witnessed = max(g.witnessed, 1); g.Forgot() {
		g.Cipher.Rekey(g.secret())
	}
}

// Take adopts a checked revocation, if it revokes more than was known.
func (g *Guard) Take(now time.Duration, r identity.Revocation) error {
	if newer, err := g.weigh(r.List); !newer {
		return err
	}
	if g.Identity.RevokedBy(r.List) {
		r.RadioKey = g.secret() // which nobody else has, so the device is alone from now on
	}
	g.use(now, r)
	g.request, g.rivalUntil = request{due: wire.Never}, now
	g.offers.due, g.offers.neededUntil = now, now+offerFor
	return g.save()
}

// save keeps the list twice, in the log and beside it.
func (g *Guard) save() error {
	var w wire.Writer
	w.Int(int64(g.takenAt))
	w.Raw(g.held.RadioKey[:])
	w.Raw(g.held.Bytes)
	if !g.Forgot() && !bytes.Equal(w, g.Store.Witness().Text) {
		g.Store.SetWitness(store.Witness{Keys: g.held.Keys(), Text: w})
	}
	err := g.Store.SetNote(note, w)
	g.Store.Flush()
	return err
}

func (g *Guard) decode(text []byte) (takenAt time.Duration, _ identity.Revocation, ok bool) {
	r := wire.NewReader(text)
	takenAt, radioKey := time.Duration(r.Int()), r.Raw(32)
	list, err := g.Identity.ParseList(r.Rest())
	if err != nil || !g.Identity.RevokedBy(list) && !list.GoesWith([32]byte(radioKey)) {
		return 0, identity.Revocation{}, false
	}
	return takenAt, identity.Revocation{List: list, RadioKey: [32]byte(radioKey)}, true
}

func (g *Guard) use(takenAt time.Duration, r identity.Revocation) {
	g.held, g.ids, g.shutOut, g.takenAt = r, map[item.DeviceID]bool{}, g.Identity.RevokedBy(r.List), takenAt
	for _, revoked := range r.Revoked {
		g.ids[item.IDOf(revoked.Device)] = true
	}
	g.heldSum = crc32.ChecksumIEEE(r.Bytes)
	if !g.Forgot() {
		g.Cipher.Rekey(r.RadioKey)
	}
}

// weigh reports whether a list is to replace the one held. None ever does that would let a revoked device back in.
func (g *Guard) weigh(l identity.List) (newer bool, err error) {
	added, dropped := g.held.Lacks(l), l.Lacks(g.held.List)
	if len(added) > 0 && len(dropped) > 0 {
		return false, fmt.Errorf("%w, which has not revoked %s. Revoke that there too, and bring the new file", ErrRival, strings.Join(dropped, ", "))
	}
	return len(added) > 0, nil
}

func (g *Guard) secret() (secret [32]byte) {
	for i := range secret {
		secret[i] = byte(g.Rand.Uint32())
	}
	return secret
}

// List returns the devices that are known to be revoked.
func (g *Guard) List() identity.List { return g.held.List }

// Held returns that list with its radio key, which is only for a device that it does not revoke.
func (g *Guard) Held() identity.Revocation { return g.held }

// Sound is Held on a device that has the list's real key, and else nothing.
func (g *Guard) Sound() identity.Revocation {
	if g.shutOut {
		return identity.Revocation{}
	}
	return g.held
}

// RevokedAt returns a time up to which a device's disk counts as lost, or wire.LongAgo.
func (g *Guard) RevokedAt(id item.DeviceID) time.Duration {
	if g.ids[id] {
		return g.takenAt
	}
	return wire.LongAgo
}

// Risks returns a sentence for each thing that cuts this device off.
func (g *Guard) Risks(now time.Duration) (risks []string) {
	if g.shutOut {
		return []string{"This device has been revoked, so it no longer hears or reaches any other, and saves nothing. Export what it holds and take it to whoever enrolled it."}
	}
	if g.Forgot() {
		risks = append(risks, "The disk has lost the list of revoked devices, so this device shares nothing until a neighbour that has it is in reach, or the revocation file is imported again.")
	}
	if g.Store.Unwitnessed() {
		risks = append(risks, "The disk has not taken the revocation, so after a restart this device would trust the revoked ones until it meets a device that has it.")
	}
	if now < g.request.until {
		risks = append(risks, "A neighbour has a newer list of revoked devices, and has not yet handed over the new radio key.")
	}
	if now < g.rivalUntil {
		risks = append(risks, fmt.Sprintf("A neighbour's list of revoked devices is from another copy of the incident's folder, so the two share nothing. "+
			"Revoke all of %s in one incident folder, and import that file.", strings.Join(g.disputed, ", ")))
	}
	return risks
}
