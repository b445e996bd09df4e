package claims

import (
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

const (
	// DoubtAfter leaves 20 s of the convergence promise for word of a gap to cross the island.
	DoubtAfter = 40 * time.Second
	// MakeAfter is how old a gap is when it gets a claim. Those who have its news then have as long again to say so.
	MakeAfter = 20 * time.Second
	// span is how much of a catalog's past one claim is about.
	span = 8 * time.Second

	// RenewEvery is how often a device that has a gap to a claim's subject says so. Nobody else does, so no claim goes round for ever.
	RenewEvery = 4 * time.Second
	// Renewals that are closer together are taken for one: ticks differ, and frames wait in radios.
	sameRenewal = RenewEvery - time.Second/2
	// Lasts is how long others stand by a renewal, so that a few lost frames lift no doubt.
	Lasts = 24 * time.Second
	// Nothing is told of a renewal that is older than maxRenewalAge.
	maxRenewalAge = 30 * time.Second

	// An age travels in one byte.
	ageUnit = time.Second / 4
	maxAge  = 255 * ageUnit
)

// Nobody is the subject of a claim that no catalog can answer. It only lapses.
const Nobody item.DeviceID = 0

// ID tells the claims on one subject apart.
type ID uint32

const renamedBit ID = 1

// Renamed returns the ID under which a claim goes to those who are owed only some of its news. Each such audience has a salt.
func (id ID) Renamed(salt uint32) ID {
	return ID(item.Scramble(uint64(id)<<32|uint64(salt))) | renamedBit
}

// IsRenamed reports whether Renamed has made it. That means nothing for a claim on Nobody.
func (id ID) IsRenamed() bool { return id&renamedBit != 0 }

// Claim says that a device's catalog had news which has not got here.
type Claim struct {
	Subject item.DeviceID
	ID      ID
	// It is about news that the subject had at AsOf, and that may have been in the island since First.
	First, AsOf time.Duration
	// Lacking is whose news that may be. It only shrinks.
	Lacking Owners
	// Spares has the sites of whose owners it is no news that matters. It only grows.
	Spares Sites
	// Below is the highest version that the subject had. Neither that nor any above it can have a successor there.
	Below item.Version

	Renewed time.Duration
	Ripe    bool // it has been renewed at an age of DoubtAfter, and so casts doubt
	Ended   bool // whoever renewed it last has seen the subject leave
	OneWay  bool // the subject hears no question
}

// Alarm returns a claim on Nobody, which casts doubt at once.
func Alarm(renewed time.Duration, lots uint32, below item.Version) Claim {
	return Claim{
		ID: ID(item.Scramble(item.Scramble(uint64(below)) + uint64(lots))), First: renewed - DoubtAfter, AsOf: renewed,
		Lacking: InLots(lots), Below: below, Renewed: renewed, Ripe: true,
	}
}

// IsOpen reports whether some of its news may be lacking, and still in the island.
func (c *Claim) IsOpen() bool { return !c.Ended && !c.Lacking.IsEmpty() }

// CastsDoubt reports whether it is open and ripe.
func (c *Claim) CastsDoubt() bool { return c.Ripe && c.IsOpen() }

const (
	isRipe = 1 << iota
	isEnded
	isOneWay
	hasCeiling
)

// leastBytes is what a claim takes that lists no owner.
const leastBytes = 4 + 4 + 4 + 1 + LotCount/8

// Write adds it to a message. Its ages are so rounded that going round neither renews nor ripens it.
func (c *Claim) Write(now time.Duration, w *wire.Writer) {
	w.Fixed(uint64(c.Subject), 4)
	w.Fixed(uint64(c.ID), 4)
	var flags byte
	for bit, set := range []bool{c.Ripe, c.Ended, c.OneWay, c.Below < item.MaxVersion} {
		if set {
			flags |= 1 << bit
		}
	}
	w.Byte(flags)
	for _, age := range []time.Duration{now - c.First, now - c.AsOf + ageUnit - 1, now - c.Renewed + ageUnit - 1} {
		w.Byte(byte(min(max(age, 0), maxAge) / ageUnit))
	}
	if c.Lacking.Write(w); flags&hasCeiling != 0 {
		w.Uint(uint64(c.Below))
	}
}

// Read takes the claims that fill a reader.
func Read(sentAt time.Duration, r *wire.Reader) (list []Claim) {
	ago := func() time.Duration { return sentAt - time.Duration(r.Byte())*ageUnit }
	for r.More() {
		c := Claim{Subject: item.DeviceID(r.Fixed(4)), ID: ID(r.Fixed(4)), Below: item.MaxVersion}
		flags := r.Byte()
		c.Ripe, c.Ended, c.OneWay = flags&isRipe != 0, flags&isEnded != 0, flags&isOneWay != 0
		c.First, c.AsOf, c.Renewed, c.Lacking = ago(), ago(), ago(), ReadOwners(r)
		if flags&hasCeiling != 0 {
			c.Below = item.Version(r.Uint(uint64(item.MaxVersion)))
		}
		if r.OK() {
			list = append(list, c)
		}
	}
	return list
}

// lapsesAt returns how long a claim stands that is made or heard now. Until a claim on a subject that hears no call is ripe,
// only hearing that subject keeps it. Otherwise two brief meetings, half a minute apart, would pass for one long one.
func (c Claim) lapsesAt(now time.Duration) time.Duration {
	if c.OneWay && !c.Ripe {
		return c.Renewed + Lasts
	}
	return now + Lasts
}
