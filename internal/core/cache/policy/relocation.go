package policy

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"example.com/cairn/internal/core/peers/link"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/store"
)

const (
	// relocateEvery is Hara's relocation period, T.
	relocateEvery = 20 * time.Second
	// maxHosts bounds the devices in a plan. The oldest links count.
	maxHosts = 64
	// maxReaders and maxLoggedReads bound what is remembered of the reads heard.
	maxReaders     = 192
	maxLoggedReads = 4096
	// plannedFirst lifts a planned copy above any that merely fills a slot.
	plannedFirst = 1e9
)

// host is one device as a plan sees it.
type host struct {
	id    item.DeviceID
	reads []weighted // each item once
}

// weighted is an item with a count of reads, or with a count per byte.
type weighted struct {
	index  store.Index
	weight float32
}

func heaviestFirst(a, b weighted) int {
	if a.weight != b.weight {
		return cmp.Compare(b.weight, a.weight)
	}
	return cmp.Compare(a.index, b.index)
}

type loggedRead struct {
	index  store.Index
	second int32
}

// relocation is what Hara's cooperative methods share. Every period a device
// works out the plan for itself and its neighbours, from the reads that it has
// heard, and follows its own part. Until a planned item arrives, its room goes
// to what the device itself reads most.
type relocation struct {
	frequencies
	// allocate returns this device's items, each with the reads per device that its copy is for.
	allocate func() []weighted

	logs    map[item.DeviceID][]loggedRead
	planned column[float32]
	due     time.Duration
}

func newRelocation(v *View, allocate func() []weighted) relocation {
	return relocation{frequencies: newFrequencies(v), allocate: allocate, logs: map[item.DeviceID][]loggedRead{}}
}

func (r *relocation) Observe(i store.Index, reader item.DeviceID) {
	r.frequencies.Observe(i, reader)
	log, known := r.logs[reader]
	if !known && len(r.logs) >= maxReaders && reader != r.Self {
		return
	}
	if len(log) == maxLoggedReads {
		log = slices.Delete(log, 0, maxLoggedReads/8)
	}
	r.logs[reader] = append(log, loggedRead{i, int32(r.Now / time.Second)})
}

func (r *relocation) Plan() {
	if r.frequencies.Plan(); r.Now < r.due {
		return
	}
	r.due = r.Now + relocateEvery
	crowded := len(r.logs) >= maxReaders
	maps.DeleteFunc(r.logs, func(id item.DeviceID, log []loggedRead) bool {
		return id != r.Self && r.Links.Link(id) == nil && (crowded || r.age(log[len(log)-1]) > 2*readMemory)
	})
	clear(r.planned)
	for _, w := range r.allocate() {
		r.planned.set(w.index, w.weight)
	}
}

func (r *relocation) age(read loggedRead) time.Duration {
	return r.Now - time.Duration(read.second)*time.Second
}

func (r *relocation) Hold(i store.Index) float32 {
	if reads := r.planned.get(i); reads > 0 {
		return plannedFirst * reads / r.seconds / r.Bytes(i)
	}
	return r.perByte(i)
}

func (r *relocation) Gain(i store.Index, _ bool) float32 {
	if r.Plain {
		return r.worth(r.planned.get(i))
	}
	return r.worth(r.counts.get(i))
}

// neighbours returns the devices at the end of good links that pass a test.
func (r *relocation) neighbours(counts func(*link.Link) bool) (ids []item.DeviceID) {
	for _, l := range r.Links.Neighbours() {
		if len(ids) < maxHosts-1 && l.Good() && counts(l) {
			ids = append(ids, l.ID)
		}
	}
	return ids
}

func anyLink(*link.Link) bool { return true }

// linked reports whether two devices each count their link as good.
func (r *relocation) linked(a, b item.DeviceID) bool {
	return a == r.Self || b == r.Self || r.Links.Linked(a, b) && r.Links.Linked(b, a)
}

// hosts returns this device and the others in order of ID, each with its faded counts of reads.
func (r *relocation) hosts(others []item.DeviceID) []host {
	ids := append(slices.Clone(others), r.Self)
	slices.Sort(ids)
	hosts := make([]host, len(ids))
	counts := make([]float32, r.Catalog.Len())
	for at, id := range ids {
		log := r.logs[id]
		var weight float32
		for n, read := range log {
			if n == 0 || read.second != log[n-1].second {
				weight = fade(r.age(read), readMemory)
			}
			counts[read.index] += weight
		}
		hosts[at].id = id
		for _, read := range log {
			if count := &counts[read.index]; *count > 0 {
				hosts[at].reads, *count = append(hosts[at].reads, weighted{read.index, *count}), 0
			}
		}
	}
	return hosts
}
