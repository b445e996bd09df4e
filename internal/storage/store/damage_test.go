package store

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"

	"example.com/cairn/internal/model/identity"
	"example.com/cairn/internal/storage/disk"
)

// fill gives a store a pinned item with a pending successor, a copy and a long catalog.
func fill(t testing.TB, folder disk.FS) *Store {
	s := open(t, folder)
	put(t, s, version(0, 1), Pinned)
	put(t, s, version(0, 2), Pending)
	put(t, s, version(1, 1), Copy)
	for _, l := range listings(100) {
		must(s.Learn(l))
	}
	ok(t, errors.Join(s.SetNote("note", []byte("x")), s.Close()))
	return s
}

func wantFilled(t testing.TB, s *Store) {
	t.Helper()
	b := wantRole(t, s, version(0, 1), Pinned)
	wantRole(t, s, version(0, 2), Pending)
	wantRole(t, s, version(1, 1), Copy)
	if e := s.Entry(b.Index); e.Version != 1 || e.SavedAt != -time.Minute {
		t.Fatalf("the pinned item's entry is %+v", e)
	}
}

func TestAnyDamagedByteOfTheLogCostsOneFrame(t *testing.T) {
	d := newDisk(1)
	was := fill(t, d)
	d.Snapshot()
	log, lastFrame := must(d.ReadFile(logName)), 0
	for at := range frames(log) {
		lastFrame = at
	}
	for at := 0; at < len(log); at += 1 + at/200 {
		d.Rollback()
		flipByte(t, d, logName, at)
		damaged := must(d.ReadFile(logName))
		s := open(t, d)
		wantFilled(t, s)
		if lost := was.Len() - s.Len(); lost > 20 || s.DiskID() != was.DiskID() {
			t.Fatalf("byte %d: %d items are lost, and the disk is %d", at, lost, s.DiskID())
		}
		if at >= lastFrame {
			continue // it cannot be told from a torn tail
		}
		wantProblem(t, s, "bytes of the log were damaged")
		d.Crash()
		if !bytes.Equal(must(d.ReadFile(damagedLogName(damaged))), damaged) || len(open(t, d).Problems()) > 0 {
			t.Fatalf("byte %d: the bad log was not kept, or not replaced", at)
		}
	}
}

func TestLosingTheLogOrFormatChangesNoRole(t *testing.T) {
	for _, lost := range [][]string{{logName}, {formatName}, {logName, formatName}} {
		onBothDisks(t, func(t *testing.T, folder disk.FS) {
			was := fill(t, folder)
			for _, name := range lost {
				ok(t, folder.Remove(name))
			}
			s := must(Open(folder, self, noon, 99))
			wantFilled(t, s)
			for _, name := range lost {
				wantProblem(t, s, name)
			}
			if (s.DiskID() == was.DiskID()) != (len(lost) == 1) {
				t.Errorf("without %q the disk is %d, and was %d", lost, s.DiskID(), was.DiskID())
			}
		})
	}
}

func TestALogThatVanishesIsWrittenAgain(t *testing.T) {
	onBothDisks(t, func(t *testing.T, folder disk.FS) {
		s := fill(t, folder)
		ok(t, errors.Join(folder.Remove(logName), s.Close()))
		wantProblem(t, s, "vanished")
		if again := open(t, folder); again.Len() != s.Len() || again.Note("note") == nil {
			t.Errorf("%d of %d items are left", again.Len(), s.Len())
		}
	})
}

func TestDamagedBodiesAreNeverReturned(t *testing.T) {
	d := newDisk(1)
	fill(t, d)
	d.Snapshot()
	for at := 0; at < len(version(1, 1).Bytes); at += 1 + at/100 {
		for _, readBefore := range []bool{false, true} {
			d.Rollback()
			s := open(t, d)
			if readBefore {
				wantFilled(t, s)
			}
			flipByte(t, d, fileOf(t, d, version(1, 1)), at)
			i, _ := s.Find(version(1, 1).Key())
			_, err := s.Get(i, 1)
			if _, held := s.Held(i); !errors.Is(err, ErrDamaged) || held {
				t.Fatalf("byte %d: error %v, still held %v", at, err, held)
			}
		}
	}
}

func TestALostBackupIsReportedUntilItIsReplaced(t *testing.T) {
	onBothDisks(t, func(t *testing.T, folder disk.FS) {
		s := open(t, folder)
		rotten, vanished := put(t, s, version(0, 1), Pinned), put(t, s, version(1, 1), Pinned)
		name := fileOf(t, folder, version(0, 1))
		flipByte(t, folder, name, 400)
		ok(t, folder.Remove(fileOf(t, folder, version(1, 1))))
		for now := range time.Duration(3) {
			s.Tick(now*inspectEvery, noon.Add(now*inspectEvery))
		}
		if lost := s.Lost(); !slices.Contains(lost, rotten) || !slices.Contains(lost, vanished) || s.Lost() != nil {
			t.Fatalf("unread, the lost bodies are %+v", lost)
		}
		wantProblem(t, s, name+damagedSuffix)
		ok(t, rewriteLog(s))

		s = open(t, folder)
		if lost := s.Lost(); len(lost) != 2 || lost[0].Partner != rotten.Partner {
			t.Fatalf("after a restart the lost bodies are %+v", lost)
		}
		put(t, s, version(0, 1), Pinned)
		ok(t, errors.Join(s.Remove(vanished.Index, 1), s.Close()))
		if lost := open(t, folder).Lost(); lost != nil {
			t.Errorf("still lost: %+v", lost)
		}
	})
}

func TestForeignFoldersAreRefusedUntouched(t *testing.T) {
	random := rand.NewChaCha8([32]byte{9})
	stranger := must(must(identity.NewIncident("flood", random)).Enroll("self", random))
	for name, c := range map[string]struct {
		id     *identity.Identity
		lose   []string
		format string
		want   error
	}{
		"another device":                {id: other, want: ErrForeign},
		"another device, no format":     {id: other, lose: []string{formatName}, want: ErrForeign},
		"another incident":              {id: stranger, want: ErrForeign},
		"another incident, only bodies": {id: stranger, lose: []string{formatName, logName}, want: ErrForeign},
		"newer format":                  {id: self, format: "cairn data format 99\nanything", want: ErrNewerFormat},
	} {
		d := newDisk(1)
		fill(t, d)
		for _, file := range c.lose {
			d.Lose(file)
		}
		if c.format != "" {
			ok(t, d.WriteFile(formatName, []byte(c.format)))
		}
		d.CrashAfter(0) // any write would panic
		if _, err := Open(d, c.id, noon, 1); !errors.Is(err, c.want) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// FuzzLog puts arbitrary records in a sound frame, and arbitrary bytes after it.
func FuzzLog(f *testing.F) {
	d := newDisk(1)
	must(fill(f, d).Learn(ListingOf(deletion(3, 3), 0)))
	d.Snapshot()
	log := must(d.ReadFile(logName))
	for _, records := range frames(log) {
		f.Add(records, log[:len(log)/2])
	}
	f.Fuzz(func(t *testing.T, records, tail []byte) {
		var w frameWriter
		w.record(recordNoteDeleted).String("")
		w.out.Raw(records)
		d.Rollback()
		ok(t, d.WriteFile(logName, append(w.finish(), tail...)))
		s := open(t, d)
		wantRole(t, s, version(0, 1), Pinned)
		wantRole(t, s, version(0, 2), Pending)
		ok(t, rewriteLog(s))
		if again := open(t, d); again.Len() != s.Len() {
			t.Fatalf("%d items were written back as %d", s.Len(), again.Len())
		}
	})
}

func TestDamageUnderTheSystemsCacheIsFoundInEveryKeptRole(t *testing.T) {
	for _, role := range []Role{Pinned, Pending, Displaced} {
		d := newDisk(1)
		s := open(t, d)
		b := put(t, s, version(0, 1), role)
		name := fileOf(t, d, version(0, 1))
		d.Rot(name)
		wantRole(t, s, version(0, 1), role)
		s.Tick(inspectEvery, noon.Add(inspectEvery))
		if _, held := s.Body(b.Index, 1); held {
			t.Errorf("a rotten %s body is still counted on", role)
		}
		wantProblem(t, s, name+damagedSuffix)
	}
}

// badSector cannot read a file beyond its first half, until it has been replaced.
type badSector struct {
	disk.FS
	name string
}

func (f *badSector) ReadFile(name string) ([]byte, error) {
	data, err := f.FS.ReadFile(name)
	if name == f.name {
		return data[:len(data)/2], syscall.EIO
	}
	return data, err
}

func (f *badSector) ReadPart(name string, at, size int) ([]byte, error) {
	data, err := f.ReadFile(name)
	if at+size <= len(data) {
		return data[at : at+size], nil
	}
	return data[min(at, len(data)):], err
}

func (f *badSector) Rename(from, to string) error {
	if to == f.name {
		f.name = ""
	}
	return f.FS.Rename(from, to)
}

func TestABadSectorOfTheLogOrFormatCostsNoBody(t *testing.T) {
	for _, name := range []string{logName, formatName} {
		d := newDisk(1)
		was, before := fill(t, d), must(d.ReadFile(logName))
		s := open(t, &badSector{d, name})
		wantFilled(t, s)
		wantProblem(t, s, name)
		d.Crash()
		if kept, _ := d.ReadFile(logName + damagedSuffix); name == logName && !bytes.Equal(kept, before) {
			t.Error("the log was not kept")
		}
		if s = open(t, d); s.DiskID() != was.DiskID() || len(s.Problems()) > 0 {
			t.Errorf("%s: the disk is %d and was %d, with problems %q", name, s.DiskID(), was.DiskID(), s.Problems())
		}
	}
}
