package timeline

import (
	"cmp"
	"slices"

	"example.com/cairn/internal/lab/record"
)

// Exposure is an unbroken run of whole seconds at which a span's island held a newer version.
type Exposure struct {
	Span     *Span
	From, To int    // seconds; To is the first at which it no longer held
	Newer    uint64 // the island's newest version at From
}

// sweep is findExposures' working memory.
type sweep struct {
	holders []sweptHolder
	newest  []uint64 // by island; all 0 between uses
}

type sweptHolder struct {
	spans    []Span // those that have not ended
	device   int32
	holding  bool
	exposure int // its latest, or -1
}

// findExposures visits only the seconds at which the islands or the holdings change.
func (it *Item) findExposures() {
	it.Exposures = it.Exposures[:0]
	if len(it.Versions) < 2 {
		return
	}
	s := &it.sweep
	if s.newest == nil {
		s.newest = make([]uint64, it.t.Devices)
	}
	s.holders = s.holders[:0]
	for _, device := range it.Holders {
		s.holders = append(s.holders, sweptHolder{spans: it.spansOf[device], device: device, exposure: -1})
	}
	for second := it.t.SecondOf(it.Superseded(it.Versions[0].Number)); second < it.t.Seconds(); {
		change, mixed := s.advance(record.Ms(second * 1000))
		next := min((int(change)+999)/1000, it.t.Seconds())
		if mixed {
			next = min(next, it.t.nextChange[second])
			it.expose(second, next)
		}
		second = next
	}
	slices.SortFunc(it.Exposures, func(a, b Exposure) int {
		return cmp.Or(cmp.Compare(a.Span.Device, b.Span.Device), cmp.Compare(a.From, b.From))
	})
}

// advance moves every holder to a time. It returns when the next span begins or
// ends, and whether different versions are held.
func (s *sweep) advance(now record.Ms) (change record.Ms, mixed bool) {
	change = Never
	var version uint64
	for i := range s.holders {
		h := &s.holders[i]
		for len(h.spans) > 0 && h.spans[0].To <= now {
			h.spans = h.spans[1:]
		}
		h.holding = len(h.spans) > 0 && h.spans[0].From <= now
		if h.holding {
			mixed = mixed || version != 0 && version != h.spans[0].Version
			change, version = min(change, h.spans[0].To), h.spans[0].Version
		} else if len(h.spans) > 0 {
			change = min(change, h.spans[0].From)
		}
	}
	return change, mixed
}

// expose records the holders that are behind their island in seconds that are all alike.
func (it *Item) expose(from, to int) {
	s, islands := &it.sweep, it.t.islands[from]
	for i := range s.holders {
		h := &s.holders[i]
		if h.holding = h.holding && islands[h.device] != NoIsland; h.holding {
			s.newest[islands[h.device]] = max(s.newest[islands[h.device]], h.spans[0].Version)
		}
	}
	for i := range s.holders {
		h := &s.holders[i]
		if !h.holding || h.spans[0].Version == s.newest[islands[h.device]] {
			continue
		}
		if h.exposure >= 0 && it.Exposures[h.exposure].Span == &h.spans[0] && it.Exposures[h.exposure].To == from {
			it.Exposures[h.exposure].To = to
		} else {
			h.exposure = len(it.Exposures)
			it.Exposures = append(it.Exposures, Exposure{&h.spans[0], from, to, s.newest[islands[h.device]]})
		}
	}
	for _, h := range s.holders {
		if h.holding {
			s.newest[islands[h.device]] = 0
		}
	}
}
