package revoke

import (
	"bytes"
	"crypto/ecdh"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/subtle"
	"slices"
	"time"

	"example.com/cairn/internal/model/identity"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

// The steps by which a key is handed over. A revoked device can read and send them, so none is believed for its sender's sake.
const (
	opOffer   = iota // the signed list
	opRequest        // to whom, and an exchange key that an enrolled device vouches for
	opGrant          // to whom, an exchange key, and the radio key under the secret of the two
	opPart           // of a list, see parts.go
	opMissing        // to whom, and which parts
)

const (
	// A turn has room for every neighbour to request the key and be granted it.
	shortestTurn, turnPerNeighbour = 50 * time.Millisecond, 5 * time.Millisecond
	// However many hear frames that they cannot open, and for however long, they send one offer in this time between them.
	offerEvery = 250 * time.Millisecond
	// offerFor outlasts the gap between the beacons of a device that needs an offer.
	offerFor = 10 * time.Second
	// A request is repeated so often, and for so long after the last offer.
	requestEvery, requestFor = 400 * time.Millisecond, 5 * time.Second
	// A starting device has greeted twice within offeredWithin, and each neighbour has had its turn to offer.
	offeredWithin = 500 * time.Millisecond
)

// offers tell the neighbours of the list that is held.
type offers struct {
	due, restUntil, neededUntil time.Duration
	prompt                      bool // the one that is due is out of turn, and gives way to a neighbour's
}

// request asks for the key of a list that has been offered.
type request struct {
	list       identity.List
	key        *ecdh.PrivateKey
	of         item.DeviceID
	due, until time.Duration
}

func (g *Guard) turn() time.Duration {
	return wire.Between(g.Rand, 0, shortestTurn+time.Duration(g.Neighbours())*turnPerNeighbour)
}

// Step sends what is due, and returns when more will be.
func (g *Guard) Step(now time.Duration) time.Duration {
	if o := &g.offers; now >= o.due {
		if o.due, o.prompt = wire.Never, false; now < o.neededUntil && !g.shutOut {
			g.offer()
			o.restUntil = now + g.offerGap()/2
		}
	}
	if r := &g.request; now >= r.due {
		if r.due = wire.Never; now < r.until {
			w := addressed(opRequest, r.of)
			g.Identity.Vouch(&w, r.key.PublicKey().Bytes())
			g.send(w)
			r.due = now + requestEvery + g.turn()
		}
	}
	return min(g.offers.due, g.request.due, g.askForParts(now))
}

func (g *Guard) offerGap() time.Duration { return offerEvery * time.Duration(g.Neighbours()+1) }

func addressed(op byte, to item.DeviceID) wire.Writer {
	w := wire.Writer{op}
	w.Fixed(uint64(to), 4)
	return w
}

// send gives a message a frame of its own, which is what takes it to the lobby.
func (g *Guard) send(message []byte) {
	g.Out.Flush()
	g.Out.Add(wire.Revocation, message)
	g.Out.Flush()
}

// HearStranger takes note of a frame that did not open, since its sender may have an older key.
func (g *Guard) HearStranger(now time.Duration) {
	if o := &g.offers; g.held.Bytes != nil {
		if now >= o.neededUntil {
			o.due, o.prompt = now+g.turn(), true
		}
		if o.neededUntil = now + offerFor; o.due == wire.Never {
			o.due = max(now, o.restUntil) + wire.Between(g.Rand, 0, g.offerGap())
		}
	}
}

// Wary reports whether a device that has started on an empty disk, or one that was put back, is to believe nobody yet. It may have lost a list, and a finder
// would be quicker than a neighbour's offer of that. Anybody can play an offer back, so the wait for its key is bounded.
func (g *Guard) Wary(now time.Duration) bool {
	return now < g.emptyAt+offeredWithin ||
		now < g.emptyAt+requestFor && (now < g.request.until || slices.ContainsFunc(g.puzzles, func(p *puzzle) bool { return now < p.until }))
}

// Hear takes a message from the lobby.
func (g *Guard) Hear(now time.Duration, from item.DeviceID, message []byte) {
	if g.shutOut {
		return
	}
	switch r := wire.NewReader(message); r.Byte() {
	case opOffer:
		g.hearOffer(now, from, r.Rest())
	case opPart:
		g.hearPart(now, from, &r)
	case opMissing:
		g.hearMissing(now, &r)
	case opRequest:
		g.hearRequest(from, item.DeviceID(r.Fixed(4)), &r)
	case opGrant:
		if item.DeviceID(r.Fixed(4)) == g.Identity.DeviceID && g.request.key != nil {
			g.hearGrant(now, &r)
		}
	}
}

func (g *Guard) hearOffer(now time.Duration, from item.DeviceID, signed []byte) {
	r := &g.request
	if bytes.Equal(signed, g.held.Bytes) {
		if o := &g.offers; o.prompt { // one is enough, however large the crowd
			o.due, o.prompt = now+wire.Between(g.Rand, 0, g.offerGap()), false
		}
		return
	}
	if r.key == nil || !bytes.Equal(signed, r.list.Bytes) {
		list, err := g.Identity.ParseList(signed)
		if err != nil || !g.wants(now, list) {
			return
		}
		r.list, r.key = list, g.exchangeKey()
	}
	if r.of, r.until = from, now+requestFor; r.due == wire.Never {
		r.due = now + g.turn()
	}
}

// wants acts on a list that has been offered, and reports whether to ask for its key.
func (g *Guard) wants(now time.Duration, list identity.List) bool {
	switch newer, err := g.weigh(list); {
	case err != nil:
		g.disputed, g.rivalUntil = slices.Concat(g.held.Lacks(list), list.Lacks(g.held.List)), now+rivalFor
	case !newer:
		g.HearStranger(now)
	case g.Identity.RevokedBy(list):
		_ = g.Take(now, identity.Revocation{List: list}) // should the disk lose it, it is offered again
	default:
		// A revoked device that plays back an earlier list must not divert the request for a later one.
		return now >= g.request.until || len(list.Lacks(g.request.list)) == 0
	}
	return false
}

// answers is also true on about one device that was not asked, since anybody can make an offer and then not answer.
func (g *Guard) answers(to item.DeviceID) bool {
	return g.held.Bytes != nil && (to == g.Identity.DeviceID || g.Rand.IntN(g.Neighbours()+1) == 0)
}

// hearRequest grants the key.
func (g *Guard) hearRequest(from, to item.DeviceID, r *wire.Reader) {
	if !g.answers(to) {
		return
	}
	theirs, ok := g.Identity.ReadVouched(r, g.held.List)
	if !ok {
		return
	}
	ours := g.exchangeKey()
	if masked, ok := mask(g.held.RadioKey[:], ours, theirs); ok {
		w := addressed(opGrant, from)
		w.Bytes(ours.PublicKey().Bytes())
		w.Raw(masked[:])
		g.send(w)
	}
}

func (g *Guard) hearGrant(now time.Duration, r *wire.Reader) {
	theirs, masked := r.Bytes(wire.MaxMessageBytes), r.Raw(32)
	if radioKey, ok := mask(masked, g.request.key, theirs); ok && g.request.list.GoesWith(radioKey) {
		_ = g.Take(now, identity.Revocation{List: g.request.list, RadioKey: radioKey}) // as above
		g.offers.due = now + g.turn()                                                  // many may have just done the same
	}
}

func (g *Guard) exchangeKey() *ecdh.PrivateKey {
	secret := g.secret()
	key, _ := ecdh.X25519().NewPrivateKey(secret[:]) // any 32 bytes are one
	return key
}

// mask hides a radio key under the secret of two exchange keys, or reveals it. It needs no tag: the signed list has the key's digest.
func mask(radioKey []byte, ours *ecdh.PrivateKey, theirs []byte) (masked [32]byte, ok bool) {
	public, err := ecdh.X25519().NewPublicKey(theirs)
	if err != nil {
		return masked, false
	}
	shared, err := ours.ECDH(public)
	if err != nil {
		return masked, false
	}
	pad, _ := hkdf.Key(sha256.New, shared, nil, "cairn radio key", len(masked)) // fails only for lengths far beyond this
	return masked, subtle.XORBytes(masked[:], radioKey, pad) == len(masked)
}
