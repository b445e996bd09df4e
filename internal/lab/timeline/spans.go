package timeline

import (
	"cmp"
	"slices"

	"example.com/cairn/internal/lab/record"
)

// Cause is why a span ended.
type Cause uint8

// The ends of a span.
const (
	Open     Cause = iota // it lasts to the end of the run
	Changed               // the next span has the same bytes in another state
	Replaced              // the next span has another version
	Evicted
	Dropped
	Lost     // the disk was wiped, rolled back or damaged
	Vanished // it was not reported after a restart, though the disk was intact
)

var causeNames = []string{"kept", "released", "replaced", "evicted", "dropped", "lost with its disk", "missing after a restart"}

func (c Cause) String() string { return causeNames[c] }

// Span is a period in which one device had one version in one state. It goes on
// while the device is stopped, because the bytes stay on its disk.
type Span struct {
	Version uint64
	Period
	Since                    record.Ms // when the device got these bytes
	Damaged                  record.Ms // when damage first may have hit them, or Never
	Device                   int32
	Retired, Pinned, Fetched bool
	Withheld                 bool // it is in doubt, and so not on offer
	PutAway                  bool // it is withheld because the office has retired it
	End                      Cause
}

// OnOffer reports whether the device would serve or send the version.
func (s *Span) OnOffer() bool { return !s.Retired && !s.Withheld }

func (it *Item) findSpans() {
	for _, device := range it.Holders {
		it.spansOf[device] = nil
	}
	it.Holders = it.Holders[:0]
	// A row opens at most one span, so the slices handed out below never move.
	it.Spans = slices.Grow(it.Spans[:0], len(it.rows))
	it.sortRows()
	for rows := it.rows; len(rows) > 0; {
		device, first := rows[0].Device, len(it.Spans)
		f := follower{it: it, device: &it.t.Device[device], latest: Always}
		for ; len(rows) > 0 && rows[0].Device == device; rows = rows[1:] {
			f.read(rows[0])
		}
		if f.outlive(len(f.device.Sessions), nil); f.open != nil {
			f.close(Never, Open)
		}
		if len(it.Spans) > first {
			it.Holders, it.spansOf[device] = append(it.Holders, device), it.Spans[first:]
		}
	}
}

// sortRows orders the rows by device and keeps each device's order. It sorts
// packed keys, which is several times as fast as a stable sort of the rows.
func (it *Item) sortRows() {
	if slices.IsSortedFunc(it.rows, func(a, b record.Holding) int { return cmp.Compare(a.Device, b.Device) }) {
		return
	}
	keys := it.sortKeys[:0]
	for i, h := range it.rows {
		keys = append(keys, uint64(h.Device)<<32|uint64(i))
	}
	slices.Sort(keys)
	sorted := it.spareRows[:0]
	for _, key := range keys {
		sorted = append(sorted, it.rows[uint32(key)])
	}
	it.sortKeys, it.rows, it.spareRows = keys, sorted, it.rows
}

// follower turns one device's reports about one item into spans.
type follower struct {
	it      *Item
	device  *Device
	open    *Span
	session int // of the latest report
	latest  record.Ms
	fetched record.Holding // the latest report of bytes that came over the air
	synced  bool           // they have been pinned on a sound disk
}

func (f *follower) read(h record.Holding) {
	h.At = max(h.At, f.latest)
	session := f.device.SessionAt(h.At)
	h.At = min(h.At, f.device.Sessions[session].To) // a last report may arrive after the kill
	f.outlive(session, &h)
	f.session, f.latest = session, h.At
	if h.State == record.Evicted || h.State == record.Dropped {
		f.remove(h)
		return
	}
	span := Span{Version: h.Version, Period: Period{h.At, Never}, Since: h.At, Device: h.Device,
		Retired: h.State == record.Retired, Pinned: h.Pinned, Fetched: h.Fetched, Withheld: h.State >= record.Withheld, PutAway: h.State == record.PutAway}
	switch was := f.open; {
	case was == nil:
	case was.Version != h.Version:
		f.close(h.At, Replaced)
	case was.Retired == span.Retired && was.Pinned == span.Pinned && was.Withheld == span.Withheld && was.PutAway == span.PutAway && !h.Fetched:
		return
	default:
		if !h.Fetched {
			span.Since = was.Since
		}
		// A catalog still holds a deletion whose file is damaged, so that shows only as the loss of its pin.
		if f.close(h.At, Changed); was.Pinned && !span.Pinned && was.Damaged != Never {
			was.End = Lost
		}
	}
	if h.Fetched {
		f.fetched, f.synced = h, false
	}
	if h.Pinned && h.Version == f.fetched.Version && !f.device.BadDisk.Touch(h.At-f.it.t.Lag, h.At) {
		f.synced = true
	}
	f.it.Spans = append(f.it.Spans, span)
	f.open = &f.it.Spans[len(f.it.Spans)-1]
}

func (f *follower) remove(h record.Holding) {
	if f.open == nil || h.Version != f.open.Version && h.Version != 0 {
		return
	}
	if h.State == record.Evicted {
		f.close(h.At, Evicted)
	} else {
		f.close(h.At, Dropped)
	}
}

// outlive carries the open span through the restarts up to a session, in which h is the first report.
func (f *follower) outlive(session int, h *record.Holding) {
	sessions := f.device.Sessions
	defer f.forgetFetch(sessions[f.session:min(session, len(sessions))])
	for s := f.session + 1; s <= session && f.open != nil; s++ {
		if lost := sessions[s-1].DiskLost; lost != Never {
			f.close(lost, Lost)
		} else if s < len(sessions) && sessions[s].Reported != Never {
			again := s == session && h.At <= sessions[s].Reported+f.it.t.Lag && (h.Version > f.open.Version || h.Version == f.open.Version && !h.Fetched)
			if !again {
				f.forgetFetch(sessions[f.session:s]) // the crash may have taken what replaced damaged bytes
				span := f.open
				f.close(sessions[s].From, Vanished)
				// A start that is paused looks at its disk only later.
				if at := f.device.damagedAt(f.it.Number, sessions[s].From, sessions[s].Reported); at != Never && span.End == Vanished {
					span.End, span.Damaged = Lost, at
				}
			}
		}
	}
}

// forgetFetch allows for two ways in which damaged bytes return after a fetch
// has replaced them: a rollback to a snapshot that has them, and a crash before
// the new bytes were synced.
func (f *follower) forgetFetch(ended []Session) {
	fetchedAt := f.fetched.At
	for _, s := range ended {
		unsynced := !f.synced && s.From <= fetchedAt
		if unsynced || s.snapshot < fetchedAt && f.device.damagedAt(f.it.Number, Always, s.snapshot) != Never {
			f.fetched = record.Holding{}
		}
	}
}

func (f *follower) close(at record.Ms, cause Cause) {
	// Bytes that were not fetched may have lain on the disk unreported, pending or set aside.
	written := Always
	if f.fetched.Version == f.open.Version {
		written = f.fetched.At
	}
	f.open.Damaged = f.device.damagedAt(f.it.Number, written, at)
	if (cause == Dropped || cause == Vanished) && f.open.Damaged != Never {
		cause = Lost
	}
	f.open.To, f.open.End = at, cause
	f.open = nil
}
