package store

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/disk"
	"example.com/cairn/internal/storage/disk/fake"
	"example.com/cairn/internal/testing/noise"
)

func driven(t *testing.T) (*Store, *fake.Disk) {
	d := newDisk(1)
	s := open(t, d)
	s.Drive(true)
	return s, d
}

// drain plays the driver until nothing is left, and counts the syncs.
func drain(s *Store) (syncs int) {
	for b := s.Work(); b != nil; b = s.Work() {
		b.Run(syncCounter{s.fs, &syncs})
		s.Finish(b)
	}
	return syncs
}

type syncCounter struct {
	disk.FS
	syncs *int
}

func (c syncCounter) Sync(name string) error { *c.syncs++; return c.FS.Sync(name) }
func (c syncCounter) SyncDir() error         { *c.syncs++; return c.FS.SyncDir() }

func (c syncCounter) SyncEach(names []string) error {
	*c.syncs += min(len(names), 1)
	return c.FS.SyncEach(names)
}

func large(n int) *item.Sealed {
	return other.Seal(item.Commit{Name: fmt.Sprint("large", n), Version: 1}, noise.Bytes(250_000))
}

func TestWithADriverNoCallWrites(t *testing.T) {
	s, d := driven(t)
	d.CrashAfter(0) // any write would panic
	b := put(t, s, version(0, 1), Pending)
	b.Role = Pinned
	ok(t, errors.Join(s.Update(b), s.Remove(put(t, s, version(1, 1), Copy).Index, 1)))
	s.Tick(time.Hour, noon.Add(time.Hour))
	ticket := s.Flush()
	wantRole(t, s, version(0, 1), Pinned)
	if done, _ := s.Flushed(ticket); done || s.BeforeServing(b.Index) == 0 {
		t.Error("something counts as durable before the driver has run")
	}

	d.CrashAfter(-1)
	drain(s)
	if done, err := s.Flushed(ticket); !done || err != nil || s.BeforeServing(b.Index) != 0 || s.Flush() != 0 {
		t.Errorf("after the driver has run: done %v, %v", done, err)
	}
	d.Crash()
	wantRole(t, open(t, d), version(0, 1), Pinned)
}

func TestChangesShareTheirSyncs(t *testing.T) {
	s, _ := driven(t)
	var bodies []Body
	for n := range 400 {
		bodies = append(bodies, put(t, s, version(n, 1), Pinned))
	}
	if syncs := drain(s); syncs > 3*(400/maxBatchFileSyncs+2) {
		t.Errorf("400 backups took %d syncs", syncs)
	}
	for _, b := range bodies {
		for b.Partner = range item.DeviceID(3) {
			ok(t, s.Update(b))
		}
	}
	if syncs := drain(s); syncs != 2 {
		t.Errorf("400 changes of partner took %d syncs", syncs)
	}
}

func TestAFailedFlushBringsTheReplacedBackupBack(t *testing.T) {
	s, d := driven(t)
	put(t, s, version(0, 1), Pinned)
	drain(s)
	d.SetFull(true)
	b := put(t, s, version(0, 2), Pinned)
	first, running := s.Flush(), s.Work()
	b.Partner++
	ok(t, s.Update(b))
	second := s.Flush()
	running.Run(d)
	s.Finish(running)
	d.SetFull(false)
	s.Flush()
	drain(s)
	for _, ticket := range []Ticket{first, second} {
		if done, err := s.Flushed(ticket); !done || !disk.IsFull(err) {
			t.Errorf("ticket %d: done %v, %v", ticket, done, err)
		}
	}
	if wantRole(t, s, version(0, 1), Pinned); s.Undone() != 2 {
		t.Errorf("%d changes were undone", s.Undone())
	}
}

func TestAStalledDiskDeclinesCopiesFirst(t *testing.T) {
	s, _ := driven(t)
	put(t, s, version(0, 1), Copy)
	stuck := s.Work()
	taken := map[Role]int{}
	for n, role := 0, Copy; role <= Pinned; n++ {
		err := s.Put(Body{Index: learnFor(s, large(n), role), Version: 1, Role: role}, large(n))
		if errors.Is(err, ErrBusy) {
			role++
		} else if ok(t, err); n < 100 {
			taken[role]++
		}
	}
	if taken[Copy] != 8 || taken[Pinned] != 26 || s.Room() != 0 {
		t.Errorf("it took %v, and has room for %d bytes", taken, s.Room())
	}
	s.Tick(stalledAfter, noon.Add(stalledAfter))
	wantProblem(t, s, "stalled")
	wantRole(t, s, large(0), Copy)

	stuck.Run(s.fs)
	s.Finish(stuck)
	if drain(s); s.Room() < disk.Unlimited/2 || len(s.Problems()) > 0 {
		t.Errorf("afterwards there is room for %d bytes, and the problems are %q", s.Room(), s.Problems())
	}
}

func TestRoomFollowsTheDiskUnasked(t *testing.T) {
	for cause, fail := range map[string]func(*fake.Disk, bool){"full": (*fake.Disk).SetFull, "failing": (*fake.Disk).FailSyncs} {
		d := newDisk(1)
		s := open(t, d)
		fail(d, true)
		learnFor(s, version(0, 1), Copy)
		s.Tick(flushEvery, noon.Add(flushEvery))
		if wantProblem(t, s, "The disk is "+cause); s.Room() != 0 {
			t.Errorf("a %s disk has room for %d bytes", cause, s.Room())
		}
		fail(d, false)
		if s.Tick(flushEvery+inspectEvery, noon.Add(flushEvery+inspectEvery)); s.Room() == 0 || len(s.Problems()) > 0 {
			t.Errorf("a disk that was %s has no room, or the problems %q", cause, s.Problems())
		}
	}
}

func TestTheNextWriteDoesNotHoldUpAReadOfTheLast(t *testing.T) {
	s, d := driven(t)
	put(t, s, version(0, 1), Pinned)
	drain(s)
	b := put(t, s, version(0, 2), Pinned)
	s.BeforeServing(b.Index)
	running := s.Work()
	put(t, s, version(0, 3), Pending)
	running.Run(d)
	if s.Finish(running); s.BeforeServing(b.Index) != 0 {
		t.Error("version 2 waits for its pending successor")
	}
}
