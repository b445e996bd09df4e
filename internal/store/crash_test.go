package store

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"
	"time"

	"example.com/cairn/internal/disk/fake"
	"example.com/cairn/internal/item"
	"example.com/cairn/internal/longtest"
)

// TestCrashAtEveryOperation plays each seed's script again and again, and cuts
// the power one disk operation later each time. Odd seeds also meet a full disk
// and failing syncs.
func TestCrashAtEveryOperation(t *testing.T) {
	seeds := uint64(30)
	if longtest.Wanted() {
		seeds = 600
	}
	toPlay := []uint64{187, 2266, 3620} // each of these once found a bug
	for seed := range seeds {
		toPlay = append(toPlay, seed)
	}
	for _, seed := range toPlay {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			for ops, finished := 0, false; !finished; ops++ {
				p := &play{t: t, rng: rand.New(rand.NewPCG(seed, 0)), disk: newDisk(seed<<16 + uint64(ops)), faulty: seed%2 == 1}
				p.disk.CrashAfter(ops)
				finished = survives(p.run)
				p.disk.SetFull(false)
				p.disk.FailSyncs(false)
				p.disk.Crash()
				p.disk.CrashAfter(ops % 7) // and once more during the recovery
				survives(func() { open(t, p.disk) })
				p.disk.Crash()
				p.judge(open(t, p.disk))
				if t.Failed() {
					t.Fatalf("power was lost after %d operations", ops)
				}
			}
		})
	}
}

func survives(f func()) (finished bool) {
	defer func() {
		if r := recover(); r != nil && r != (fake.PowerLoss{}) {
			panic(r)
		}
	}()
	f()
	return true
}

// play is a random script, and what the store has promised during it.
type play struct {
	t      *testing.T
	rng    *rand.Rand
	disk   *fake.Disk
	faulty bool
	store  *Store
	now    time.Duration

	items      [3]promises
	note, kept byte // the note's last value, and the last known to be durable
}

type promises struct {
	last     item.Version
	served   item.Version
	pinned   item.Version          // this version or a higher one must be pinned
	durable  map[item.Version]Body // must be there exactly so
	removed  map[item.Version]bool // must not be there
	servable map[item.Version]bool // the only versions that may be served
}

func (p *play) run() {
	for n := range p.items {
		p.items[n] = promises{durable: map[item.Version]Body{}, removed: map[item.Version]bool{}, servable: map[item.Version]bool{}}
	}
	p.store = open(p.t, p.disk)
	for range 60 {
		p.step(p.rng.IntN(len(p.items)))
	}
}

func (p *play) step(n int) {
	it := &p.items[n]
	role := [...]Role{Copy, Copy, Pinned, Pinned, Pending, Displaced}[p.rng.IntN(6)]
	recent := max(1, it.last-min(it.last, item.Version(p.rng.IntN(2))))
	switch choice := p.rng.IntN(20); {
	case choice < 5:
		it.last++
		p.write(n, it.last, role, true)
	case choice < 9:
		p.write(n, recent, role, choice == 5)
	case choice < 11:
		p.remove(n, recent)
	case choice < 15:
		p.serve(n)
	case choice == 15:
		p.note++
		ok(p.t, p.store.SetNote("count", []byte{p.note}))
		if p.store.Sync() == nil {
			p.kept = p.note
		}
	case choice == 16:
		p.now += flushEvery
		p.store.Tick(p.now, noon.Add(p.now))
		_ = p.store.rewriteLog()
	case choice == 17: // the process is killed, and the power stays on
		p.store = open(p.t, p.disk)
	case p.faulty:
		fault := p.rng.IntN(4)
		p.disk.SetFull(fault == 0)
		p.disk.FailSyncs(fault == 1)
	}
}

func (p *play) write(n int, v item.Version, role Role, whole bool) {
	it, sealed := &p.items[n], version(n, v)
	if role.servable() && v < it.served {
		return // the caller never goes back to a version that it has moved past
	}
	b := Body{Index: learnFor(p.store, sealed, role), Version: v, Role: role, Partner: item.DeviceID(1 + p.rng.IntN(100))}

	// Until the call succeeds, its effect may or may not outlive a crash.
	delete(it.durable, v)
	delete(it.removed, v)
	if role.servable() {
		it.servable[v] = true
		maps.DeleteFunc(it.durable, func(older item.Version, b Body) bool { return b.Role == Pinned && older < v })
	}
	if role == Copy && v >= it.pinned || role != Pinned && v == it.pinned {
		it.pinned = 0
	}
	var err error
	if whole {
		err = p.store.Put(b, sealed)
	} else {
		err = p.store.Update(b)
	}
	if err == nil && role != Copy {
		it.durable[v] = b
	}
	if err == nil && role == Pinned {
		it.pinned = v
	}
	if p.failedUnexpectedly(err) {
		p.t.Errorf("writing version %d as %s: %v", v, role, err)
	}
}

func (p *play) failedUnexpectedly(err error) bool {
	return err != nil && !p.faulty && !errors.Is(err, ErrOlder) && !errors.Is(err, ErrNotHeld)
}

func (p *play) remove(n int, v item.Version) {
	it := &p.items[n]
	i, known := p.store.Find(version(n, v).Key())
	b, held := p.store.Body(i, v)
	if !known || !held {
		return
	}
	delete(it.durable, v)
	if b.Role == Pinned {
		it.pinned = 0
	}
	if p.store.Remove(i, v) == nil && b.Role != Copy {
		it.removed[v] = true
	}
}

func (p *play) serve(n int) {
	i, known := p.store.Find(version(n, 1).Key())
	if !known {
		return
	}
	if b, held := p.store.Held(i); held && p.store.BeforeServing(i) == nil {
		if b.Version < p.items[n].served {
			p.t.Errorf("item %d: served version %d after %d", n, b.Version, p.items[n].served)
		}
		p.items[n].served = b.Version
	}
}

func (p *play) judge(s *Store) {
	if problems := s.Problems(); len(problems) > 0 && !p.faulty {
		p.t.Errorf("a crash was taken for damage: %q", problems)
	}
	if note := s.Note("count"); p.kept > 0 && (note == nil || note[0] < p.kept) {
		p.t.Errorf("the note is %v after %d was synced", note, p.kept)
	}
	for n, it := range p.items {
		if i, known := s.Find(version(n, 1).Key()); known {
			p.judgeItem(s, n, i)
		} else if it.served+it.pinned > 0 || len(it.durable) > 0 {
			p.t.Errorf("item %d is forgotten", n)
		}
	}
}

func (p *play) judgeItem(s *Store, n int, i Index) {
	it, listed := &p.items[n], s.Entry(i).Version
	b, held := s.Held(i)
	if listed < it.served || held && (b.Version < it.served || b.Version > listed || !it.servable[b.Version]) {
		p.t.Errorf("item %d: holds %+v and lists %d, after serving %d", n, b, listed, it.served)
	}
	if it.pinned > 0 && (b.Version < it.pinned || b.Role != Pinned) {
		p.t.Errorf("item %d: holds %+v after version %d was pinned", n, b, it.pinned)
	}
	for v := item.Version(1); v <= it.last+1; v++ {
		got, held := s.Body(i, v)
		if want, promised := it.durable[v]; promised && (!held || got.Role != want.Role || got.Partner != want.Partner) {
			p.t.Errorf("item %d: has %+v, want %+v", n, got, want)
		}
		if !held {
			continue
		}
		if it.removed[v] && got.Role != Copy {
			p.t.Errorf("item %d: %+v is back after its removal", n, got)
		}
		sealed, err := s.Get(i, v)
		if err != nil && got.Role != Copy || err == nil && !bytes.Equal(sealed.Bytes, version(n, v).Bytes) {
			p.t.Errorf("item %d: %+v does not read back: %v", n, got, err)
		}
	}
}
