// Package plan keeps who is going with a device and what they have asked it to prepare for, and shares both within that crew.
//
// The radio's groups come and go, and at staging take in base and every crew. So only people say who a crew is.
package plan

import (
	"math"
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

// Kind says what a plan asks for, and of whom.
type Kind byte

// The kinds of plan.
const (
	Keep     Kind = iota // this device holds the items
	CrewKeep             // every member does
	Forecast             // the crew is about to read them
)

const maxKeeps, maxShared = 64, 16

// Limit returns how many plans of the kind can be given.
func (k Kind) Limit() int {
	if k == Keep {
		return maxKeeps
	}
	return maxShared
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

func (p Plan) alike(other Plan) bool { return p.Kind == other.Kind && p.Selection == other.Selection }

// write gives a forecast's end as the time left, rounded down so that passing it on never prolongs it.
func (p *Plan) write(w *wire.Writer, now time.Duration) {
	w.Fixed(uint64(p.ID), 4)
	w.Byte(byte(p.Kind))
	w.String(p.Author)
	if WriteSelection(w, p.Selection); p.Kind == Forecast {
		w.Uint(uint64(max(p.Until-now, 0) / time.Millisecond))
	}
}

func readPlan(r *wire.Reader, now time.Duration) (p Plan) {
	p.ID, p.Kind, p.Author = ID(r.Fixed(4)), Kind(r.Byte()), r.String(item.MaxOwnerBytes)
	if p.Selection = ReadSelection(r); p.Kind == Forecast {
		p.Until = now + time.Duration(r.Uint(uint64(MaxForecast/time.Millisecond)))*time.Millisecond
	}
	if p.Kind > Forecast || item.CheckOwner(p.Author) != nil {
		r.Fail()
	}
	return p
}

// WriteSelection appends a canonical selection.
func WriteSelection(w *wire.Writer, s Selection) {
	w.String(s.Prefix)
	w.String(s.Owner)
	if w.Fixed(math.Float64bits(s.WithinM), 8); s.Near.Known {
		w.Int(int64(s.Near.Lat))
		w.Int(int64(s.Near.Lon))
	}
}

// ReadSelection takes one.
func ReadSelection(r *wire.Reader) (s Selection) {
	s.Prefix, s.Owner = r.String(nfcGrowth*item.MaxNameBytes), r.String(nfcGrowth*item.MaxOwnerBytes)
	if s.WithinM = math.Float64frombits(r.Fixed(8)); s.WithinM != 0 {
		s.Near = item.Place{Lat: int32(r.Int()), Lon: int32(r.Int()), Known: true}
	}
	if !(s.WithinM >= 0) || s != s.Canonical() {
		r.Fail()
	}
	return s
}
