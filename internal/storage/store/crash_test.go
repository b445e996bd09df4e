package store

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/disk"
	"example.com/cairn/internal/storage/disk/bundle"
	"example.com/cairn/internal/storage/disk/fake"
	"example.com/cairn/internal/testing/longtest"
)

// TestCrashAtEveryOperation plays each seed's script again and again, and cuts
// the power one disk operation later each time. Odd seeds also meet a full disk
// and failing syncs. Each is also played with a driver, whose batches lag behind
// the script and run between its steps.
func TestCrashAtEveryOperation(t *testing.T) {
	crashAtEveryOperation(t, false, bundleRules, 30, foundBugs...)
}

// The same, on a disk whose failed syncs of the folder give up on names that a second sync then does not save.
func TestCrashAfterAFailedSyncOfTheFolder(t *testing.T) {
	crashAtEveryOperation(t, true, bundleRules, 30, foundBugs...)
}

// Both again, with bodies that move into bundles as soon as there are two.
func TestCrashAmongBundles(t *testing.T) { crashAtEveryOperation(t, false, eagerRules, 3) }
func TestCrashAmongBundlesAfterAFailedSyncOfTheFolder(t *testing.T) {
	crashAtEveryOperation(t, true, eagerRules, 3)
}

// Both again on a slow card, whose new backups go straight into bundles.
func TestCrashOnASlowCard(t *testing.T) { crashAtEveryOperation(t, false, slowRules, 10) }
func TestCrashOnASlowCardAfterAFailedSyncOfTheFolder(t *testing.T) {
	crashAtEveryOperation(t, true, slowRules, 10)
}

// slowRules make the card of a play count as slow. No body is small, so each member is one that Tidy would have left loose.
var slowRules = bundle.Rules{Kinds: []*bundle.Kind{{Suffix: ".pinned", Loose: 256, Erase: true}}, Small: func(string) bool { return false }}

// Each of these seeds once found a bug.
var foundBugs = []uint64{80, 153, 187, 297, 355, 2266, 3620}

func crashAtEveryOperation(t *testing.T, dropsNames bool, rules bundle.Rules, seeds uint64, toPlay ...uint64) {
	if longtest.Wanted() {
		seeds *= 20
	}
	for seed := range seeds {
		toPlay = append(toPlay, seed)
	}
	for n := range 2 * len(toPlay) {
		seed, driven := toPlay[n/2], n%2 == 1
		t.Run(fmt.Sprint(seed, driven), func(t *testing.T) {
			t.Parallel()
			for ops, finished := 0, false; !finished; ops++ {
				p := &play{t: t, rng: rand.New(rand.NewPCG(seed, 0)), disk: newDisk(seed<<16 + uint64(ops)), faulty: seed%2 == 1 || dropsNames, dropsNames: dropsNames, driven: driven, rules: rules}
				p.disk.CrashAfter(ops)
				finished = survives(p.run)
				p.mendDisk()
				p.disk.Crash()
				p.disk.CrashAfter(ops % 7) // and once more during the recovery
				survives(func() { p.open() })
				p.disk.Crash()
				p.judge(p.open())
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
	driven bool
	waits  []wait

	dropsNames bool
	rules      bundle.Rules

	items      [3]promises
	note, kept byte // the note's last value, and the last known to be durable
}

// wait is a promise that holds once its flush has succeeded.
type wait struct {
	ticket  Ticket
	promise func()
}

type promises struct {
	calls    int // that have changed the item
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
	p.start()
	for range 60 {
		if p.rng.IntN(20) == 0 { // the process is killed, and the power stays on
			p.start()
		}
		if p.step(p.rng.IntN(len(p.items))); p.driven && p.rng.IntN(3) == 0 {
			p.runBatch()
		}
	}
	if p.driven {
		p.expectFolderToFollow()
	}
}

func (p *play) open() *Store {
	s, err := openWith(p.disk, self, noon, 7, p.rules)
	ok(p.t, err)
	return s
}

func (p *play) start() {
	if p.store, p.waits = p.open(), nil; p.driven {
		p.store.Drive(true)
	}
}

// interrupted lets the script go on before each of a batch's operations that matter to a reader.
type interrupted struct {
	disk.FS
	before func()
}

func (f interrupted) SyncEach(names []string) error { return fake.Each(names, f.Sync) }
func (f interrupted) Sync(name string) error        { f.before(); return f.FS.Sync(name) }
func (f interrupted) SyncDir() error                { f.before(); return f.FS.SyncDir() }
func (f interrupted) Remove(name string) error      { f.before(); return f.FS.Remove(name) }
func (f interrupted) Rename(from, to string) error  { f.before(); return f.FS.Rename(from, to) }

func (p *play) runBatch() {
	p.store.slow = p.rules.Kinds[0] == slowRules.Kinds[0]
	b := p.store.Work()
	if b == nil {
		return
	}
	b.Run(interrupted{p.disk, func() {
		if p.rng.IntN(4) == 0 {
			p.step(p.rng.IntN(len(p.items)))
		}
	}})
	p.store.Finish(b)
	p.keepPromises()
}

func (p *play) onceDurable(promise func()) {
	if !p.driven {
		promise()
		return
	}
	p.waits = append(p.waits, wait{p.store.Flush(), promise})
	p.keepPromises()
}

// onceItemIsDurable makes a promise unless the item has been changed again by then.
func (p *play) onceItemIsDurable(it *promises, promise func()) {
	calls := it.calls
	p.onceDurable(func() {
		if it.calls == calls {
			promise()
		}
	})
}

func (p *play) keepPromises() {
	p.waits = slices.DeleteFunc(p.waits, func(w wait) bool {
		done, err := p.store.Flushed(w.ticket)
		if done && err == nil {
			w.promise()
		} else if err != nil && !p.faulty {
			p.t.Errorf("a flush failed: %v", err)
		}
		return done
	})
}

func (p *play) mendDisk() {
	p.disk.SetFull(false)
	p.disk.FailSyncs(false)
	p.disk.DropNames(false)
}

// expectFolderToFollow checks that a sound disk ends with the files of the shelf, and no others.
func (p *play) expectFolderToFollow() {
	p.mendDisk()
	if err := p.store.Close(); err != nil {
		p.t.Errorf("closing: %v", err)
	}
	var want, got []string
	for b := range p.store.Bodies() {
		want = append(want, p.store.slot(p.store.slotOf[b.id()]).file)
	}
	for _, file := range must(must(Unbundled(p.disk)).List()) {
		if isBody(file) {
			got = append(got, file.Name)
		}
	}
	if slices.Sort(want); !slices.Equal(got, want) || p.store.backlogBytes != 0 {
		p.t.Errorf("the folder has %q and the shelf %q, with a backlog of %d bytes", got, want, p.store.backlogBytes)
	}
}

func (p *play) step(n int) {
	if p.rules.Kinds[0] == eagerRules.Kinds[0] {
		p.store.tidyDue, p.store.tidyAfter = bundle.Crowds|bundle.Outworn, 0
	}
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
		note := p.note
		p.waits = append(p.waits, wait{p.store.Flush(), func() { p.kept = note }})
		p.keepPromises()
	case choice == 16:
		p.now += flushEvery
		p.store.Tick(p.now, noon.Add(p.now))
		_ = rewriteLog(p.store)
	case p.dropsNames:
		p.disk.DropNames(p.rng.IntN(2) == 0)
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
	it.calls++
	delete(it.durable, v)
	delete(it.removed, v)
	if role.servable() {
		it.servable[v] = true
		maps.DeleteFunc(it.durable, func(older item.Version, b Body) bool { return b.Role == Pinned && older < v })
	}
	if held, _ := p.store.Held(b.Index); role == Copy && v >= it.pinned || role != Pinned && (v == it.pinned || p.driven && v == held.Version) {
		it.pinned = 0
	}
	var err error
	if whole {
		err = p.store.Put(b, sealed)
	} else {
		err = p.store.Update(b)
	}
	if err == nil && role != Copy {
		p.onceItemIsDurable(it, func() {
			if it.durable[v] = b; role == Pinned {
				it.pinned = v
			}
		})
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
	it.calls++
	delete(it.durable, v)
	if b.Role == Pinned {
		it.pinned = 0
	}
	if p.store.Remove(i, v) == nil && b.Role != Copy {
		p.onceItemIsDurable(it, func() { it.removed[v] = true })
	}
}

func (p *play) serve(n int) {
	i, known := p.store.Find(version(n, 1).Key())
	if !known {
		return
	}
	if b, held := p.store.Held(i); held && p.store.BeforeServing(i) == 0 {
		if _, err := p.store.Get(i, b.Version); err != nil {
			p.t.Errorf("item %d: %+v does not read: %v", n, b, err)
		}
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
