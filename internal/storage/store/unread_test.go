package store

import (
	"errors"
	"io/fs"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/cairn/internal/storage/disk"
)

// looseCard fails to read bodies while it has an error.
type looseCard struct {
	disk.FS
	err error
}

func (c *looseCard) ReadFile(name string) ([]byte, error) {
	if c.err != nil && strings.Contains(name, "_") {
		return nil, c.err
	}
	return c.FS.ReadFile(name)
}

func (c *looseCard) Reread(name string) ([]byte, error) { return c.ReadFile(name) }

func tickFor(s *Store, d time.Duration) {
	for end := s.clock.now + d; s.clock.now < end; {
		s.Tick(s.clock.now+time.Second, s.clock.wall.Add(time.Second))
	}
}

func TestBodiesThatFailedToReadAreHeldAgainOnceTheCardWorks(t *testing.T) {
	for _, failure := range []error{syscall.EIO, fs.ErrNotExist} {
		card := &looseCard{FS: newDisk(1)}
		s, roles := open(t, card), []Role{Copy, Pinned, Pending, Displaced, Replaced}
		var bodies []Body
		for n, role := range roles {
			bodies = append(bodies, put(t, s, version(n, 1), role))
		}
		card.err = failure
		for _, b := range bodies {
			_, err := s.Get(b.Index, 1)
			if _, held := s.Body(b.Index, 1); err == nil || held {
				t.Fatalf("%v: an unreadable %s body gave %v, and is held: %v", failure, b.Role, err, held)
			}
		}
		tickFor(s, 10*time.Minute)
		card.err = nil
		tickFor(s, 70*time.Second)
		for _, s := range []*Store{s, open(t, card)} {
			for n, role := range roles {
				wantRole(t, s, version(n, 1), role)
			}
			if problems := s.Problems(); len(problems) > 0 {
				t.Errorf("%v: problems are left: %q", failure, problems)
			}
		}
	}
}

func TestAnUnreadBodyNeverComesBackBelowAVersionThatWasServed(t *testing.T) {
	for name, serve := range map[string]func(*Store) Index{
		"in passing": func(s *Store) Index { return learnFor(s, version(0, 2), Copy) },
		"held":       func(s *Store) Index { return put(t, s, version(0, 2), Copy).Index },
	} {
		d := newDisk(1)
		card := &looseCard{FS: d}
		s := open(t, card)
		b := put(t, s, version(0, 1), Pinned)
		card.err = syscall.EIO
		_, _ = s.Get(b.Index, 1)
		ok(t, errors.Join(beforeServing(s, serve(s)), s.Remove(b.Index, 2)))
		card.err = nil
		tickFor(s, time.Minute)
		d.Crash()
		for _, s := range []*Store{s, open(t, card)} {
			if held, _ := s.Held(b.Index); held.Version == 1 {
				t.Errorf("%s: version 1 is back", name)
			}
		}
	}
}

func TestAStartTakesBackASoundBodyThatWasSetAside(t *testing.T) {
	d := newDisk(1)
	put(t, open(t, d), version(0, 1), Pinned)
	name := fileOf(t, d, version(0, 1))
	ok(t, d.Rename(name, name+damagedSuffix))
	s := open(t, d)
	if b := wantRole(t, s, version(0, 1), Pinned); b.Partner == 0 || slices.Contains(s.Lost(), b) {
		t.Errorf("it is back as %+v, or still counts as lost", b)
	}
}

func TestAnUnreadBodyThatIsFetchedAgainLeavesNoSecondFile(t *testing.T) {
	for _, role := range []Role{Copy, Pinned} {
		card := &looseCard{FS: newDisk(1)}
		s := open(t, card)
		b := put(t, s, version(0, 1), Pinned)
		card.err = syscall.EIO
		_, _ = s.Get(b.Index, 1)
		put(t, s, version(0, 1), role)
		card.err = nil
		wantRole(t, s, version(0, 1), role)
		ok(t, errors.Join(s.Remove(b.Index, 1), s.Close()))
		for _, file := range must(card.List()) {
			if strings.Contains(file.Name, "_") {
				t.Errorf("fetched as %s and then removed, it has left %s", role, file.Name)
			}
		}
	}
}

// absentCard also fails to write, while it has an error.
type absentCard struct{ looseCard }

func (c *absentCard) WriteFile(name string, data []byte) error {
	if c.err != nil {
		return c.err
	}
	return c.FS.WriteFile(name, data)
}

func TestAnUnreadBodyIsStillTriedAfterItsRefetchHasFailed(t *testing.T) {
	card := &absentCard{looseCard{FS: newDisk(1)}}
	s := open(t, card)
	b := put(t, s, version(0, 1), Pinned)
	card.err = syscall.EIO
	_, _ = s.Get(b.Index, 1)
	if s.Put(b, version(0, 1)) == nil {
		t.Fatal("the card took it")
	}
	if _, held := s.Held(b.Index); held {
		t.Error("it counts as held, though it has been neither read nor written")
	}
	tickFor(s, 10*time.Second)
	card.err = nil
	tickFor(s, 10*time.Second)
	wantRole(t, s, version(0, 1), Pinned)
}

func TestABodyThatAStartCanNeitherReadNorFindInTheLogIsTriedAgain(t *testing.T) {
	d := newDisk(1)
	put(t, open(t, d), version(0, 1), Pinned)
	d.Lose(logName)
	card := &looseCard{d, syscall.EIO}
	s := open(t, card)
	card.err = nil
	tickFor(s, time.Minute)
	s.AdoptStrays(func(l Listing, _ Guess) error { _, err := s.Learn(l); return err })
	for _, s := range []*Store{s, open(t, card)} {
		wantRole(t, s, version(0, 1), Pinned)
	}
}
