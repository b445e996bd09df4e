// Package plan keeps what people have told a device to prepare for, and shares it within the group.
//
// Groups have no identity that lasts, so a plan belongs to whichever group has its author, or
// a majority that follows it. A late joiner thus takes it up, and one who strays does not spread it.
package plan

import (
	"math"
	"time"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/wire"
)

// Kind says what a plan asks for, and of whom.
type Kind byte

// The kinds of plan.
const (
	Keep      Kind = iota // this device holds the items
	GroupKeep             // every member does
	Forecast              // the group is about to read them
)

// Limit returns how many plans of the kind a device follows at once.
func (k Kind) Limit() int {
	if k == Keep {
		return 64
	}
	return 16
}

// MaxForecast is the longest that a forecast lasts.
const MaxForecast = 24 * time.Hour

// NFC can make a text three times as long.
const nfcGrowth = 3

// ID names one giving of a plan. The same words given again after a withdrawal are another plan.
type ID uint32

// Plan never changes once it is given.
type Plan struct {
	Selection
	ID     ID
	Kind   Kind
	Author string
	Until  time.Duration // when a forecast ends
}

func (p *Plan) ended(now time.Duration) bool { return p.Kind == Forecast && now >= p.Until }

// write gives a forecast's end as the time left, rounded down so that passing it on never prolongs it.
func (p *Plan) write(w *wire.Writer, now time.Duration) {
	w.Fixed(uint64(p.ID), 4)
	w.Byte(byte(p.Kind))
	w.String(p.Author)
	w.String(p.Prefix)
	w.String(p.Owner)
	if w.Fixed(math.Float64bits(p.WithinM), 8); p.Near.Known {
		w.Int(int64(p.Near.Lat))
		w.Int(int64(p.Near.Lon))
	}
	if p.Kind == Forecast {
		w.Uint(uint64(max(p.Until-now, 0) / time.Millisecond))
	}
}

func readPlan(r *wire.Reader, now time.Duration) (p Plan) {
	p.ID, p.Kind, p.Author = ID(r.Fixed(4)), Kind(r.Byte()), r.String(item.MaxOwnerBytes)
	p.Prefix, p.Owner = r.String(nfcGrowth*item.MaxNameBytes), r.String(nfcGrowth*item.MaxOwnerBytes)
	if p.WithinM = math.Float64frombits(r.Fixed(8)); p.WithinM != 0 {
		p.Near = item.Place{Lat: int32(r.Int()), Lon: int32(r.Int()), Known: true}
	}
	if p.Kind == Forecast {
		p.Until = now + time.Duration(r.Uint(uint64(MaxForecast/time.Millisecond)))*time.Millisecond
	}
	if p.Kind > Forecast || item.CheckOwner(p.Author) != nil || !(p.WithinM >= 0) || p.Selection != p.Canonical() {
		r.Fail()
	}
	return p
}
