package timeline

import (
	"cmp"
	"iter"
	"slices"

	"example.com/cairn/internal/lab/record"
)

// Version is a version that a client or a device has shown to exist.
type Version struct {
	Number   uint64
	Seen     record.Ms // the first sign of it
	Acked    record.Ms // when its owner first answered "saved", or Never
	Deletion bool      // known to be one
}

// Item is everything that happened to one item.
type Item struct {
	record.Item
	Number   int32
	Ops      []record.Op   // with probes and audits, in the order in which they ended
	Spans    []Span        // by device, then time
	Holders  []int32       // the devices that have spans
	Files    []record.Body // all that is on the disks
	Bodies   []record.Body // those that are whole
	Bursts   []record.Burst
	Versions []Version // lowest first
	// Exposures lists, by device and then time, when a device's island held a newer version than it did.
	Exposures []Exposure

	t       *Timeline
	rows    []record.Holding
	spansOf [][]Span
	sweep   sweep

	sortKeys  []uint64
	spareRows []record.Holding
}

func (it *Item) load(number int) {
	t := it.t
	it.Item, it.Number = t.Items[number], int32(number)
	it.Ops = gather(gather(it.Ops[:0], &t.Ops, t.ops, number), &t.Probes, t.probes, number)
	byEnd := func(a, b record.Op) int { return cmp.Compare(a.End, b.End) }
	if !slices.IsSortedFunc(it.Ops, byEnd) {
		slices.SortStableFunc(it.Ops, byEnd)
	}
	it.Files = gather(it.Files[:0], &t.Bodies, t.bodies, number)
	it.Bodies = slices.DeleteFunc(append(it.Bodies[:0], it.Files...), func(b record.Body) bool { return b.Bare })
	it.Bursts = gather(it.Bursts[:0], &t.Bursts, t.bursts, number)
	it.rows = gather(it.rows[:0], &t.Holdings, t.holdings, number)
	it.findVersions()
	it.findSpans()
	it.findExposures()
}

func (it *Item) findVersions() {
	it.Versions = it.Versions[:0]
	see := func(number uint64, at record.Ms) *Version {
		i, found := it.search(number)
		if !found {
			it.Versions = slices.Insert(it.Versions, i, Version{Number: number, Seen: at, Acked: Never})
		}
		v := &it.Versions[i]
		v.Seen = min(v.Seen, at)
		return v
	}
	for i := range it.Ops {
		op := &it.Ops[i]
		if op.Outcome != record.Saved && !op.Served() {
			continue
		}
		v := see(op.Version, op.End)
		v.Deletion = v.Deletion || op.Kind == record.Delete || op.Outcome == record.Deleted
		if op.Outcome == record.Saved {
			v.Acked = min(v.Acked, op.End)
		}
	}
	for _, h := range it.rows {
		if h.State != record.Evicted && h.State != record.Dropped {
			see(h.Version, h.At)
		}
	}
}

func (it *Item) search(number uint64) (int, bool) {
	return slices.BinarySearchFunc(it.Versions, number, func(v Version, n uint64) int { return cmp.Compare(v.Number, n) })
}

// Version returns the version with this number, or nil.
func (it *Item) Version(number uint64) *Version {
	if i, found := it.search(number); found {
		return &it.Versions[i]
	}
	return nil
}

// Above returns the versions that are higher than a number.
func (it *Item) Above(number uint64) []Version {
	i, _ := it.search(number + 1)
	return it.Versions[i:]
}

// Superseded returns the time of the first sign of a higher version, or Never.
func (it *Item) Superseded(number uint64) record.Ms {
	first := Never
	for _, v := range it.Above(number) {
		first = min(first, v.Seen)
	}
	return first
}

// Owns reports whether a device has the owner's identity at a time.
func (it *Item) Owns(device int32, at record.Ms) bool {
	return it.t.Device[device].Session(at).Identity == it.Owner
}

// SpansOf returns one device's spans, in order.
func (it *Item) SpansOf(device int32) []Span { return it.spansOf[device] }

// SpansAfter returns those of a device's spans that end after a time.
func (it *Item) SpansAfter(device int32, at record.Ms) []Span {
	spans := it.spansOf[device]
	low, high := 0, len(spans)
	for low < high { // the hottest loop of the report, hence no comparison function
		if middle := (low + high) / 2; spans[middle].To <= at {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return spans[low:]
}

// Held returns what a device held at a time, or nil.
func (it *Item) Held(device int32, at record.Ms) *Span {
	if spans := it.SpansAfter(device, at); len(spans) > 0 && spans[0].From <= at {
		return &spans[0]
	}
	return nil
}

// InIsland yields what the other devices of a device's island held at a time.
func (it *Item) InIsland(device int32, at record.Ms) iter.Seq[*Span] {
	return func(yield func(*Span) bool) {
		islands := it.t.islands[it.t.SecondOf(at)]
		if islands[device] == NoIsland {
			return
		}
		for _, holder := range it.Holders {
			if islands[holder] != islands[device] || holder == device {
				continue
			}
			if span := it.Held(holder, at); span != nil && !yield(span) {
				return
			}
		}
	}
}
