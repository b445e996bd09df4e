package client

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
)

// ItemID names an item in one incident.
type ItemID struct{ Incident, Owner, Name string }

// Floors remembers the highest version that has been seen of each item.
type Floors interface {
	// Raise lifts an item's floor to at least version, and returns the floor.
	// With version 0 it only looks. It must be safe for concurrent use.
	Raise(id ItemID, version uint64) (floor uint64, err error)
}

// ListedFloors are Floors that can name their items. A program whose own hold floors from before boards kept
// notes among them should add this, or a board cannot tell that its device lacks a follow-up which was seen then.
type ListedFloors interface {
	Floors
	Items(incident string) ([]ItemID, error)
}

// MemoryFloors lasts as long as the program. Its zero value is ready for use.
type MemoryFloors struct {
	mu     sync.Mutex
	floors map[ItemID]uint64
}

// Raise implements Floors.
func (m *MemoryFloors) Raise(id ItemID, version uint64) (uint64, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.floors == nil {
		m.floors = map[ItemID]uint64{}
	}
	if version > m.floors[id] {
		m.floors[id] = version
	}
	return m.floors[id], nil
}

// Items implements ListedFloors.
func (m *MemoryFloors) Items(incident string) ([]ItemID, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.DeleteFunc(slices.Collect(maps.Keys(m.floors)), func(id ItemID) bool { return id.Incident != incident }), nil
}

// FolderFloors keeps floors in the folder of that name, which processes may share.
//
// A floor is the name of an empty file in a folder for its item. The higher name
// is made before the lower goes, so it needs no lock and no crash can tear it.
type FolderFloors string

// Raise implements Floors.
func (f FolderFloors) Raise(id ItemID, version uint64) (floor uint64, err error) {
	folder := filepath.Join(string(f), fileName(id.Incident), fileName(id.Owner+"/"+id.Name))
	floor, marks, err := floorIn(folder)
	if err != nil || version <= floor {
		return floor, err
	}
	if floor == 0 && id != notedFromStart(id.Incident) {
		if err := f.listUnnamed(id.Incident); err != nil {
			return 0, err
		}
	}
	if err := os.MkdirAll(folder, 0o700); err != nil {
		return 0, err
	}
	file, err := os.Create(filepath.Join(folder, strconv.FormatUint(version, 10)))
	if err != nil {
		return 0, err
	}
	if err := errors.Join(file.Sync(), file.Close()); err != nil {
		return 0, err
	}
	for _, mark := range marks {
		_ = os.Remove(filepath.Join(folder, mark.Name())) // one that stays is only clutter
	}
	return version, nil
}

func floorIn(folder string) (floor uint64, marks []fs.DirEntry, _ error) {
	marks, err := os.ReadDir(folder)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return 0, nil, err
	}
	for _, mark := range marks {
		if seen, err := strconv.ParseUint(mark.Name(), 10, 64); err == nil {
			floor = max(floor, seen)
		}
	}
	return floor, marks, nil
}

// Kept returns a test of whether an item of an incident had a floor at the time of the call.
// It reads one folder once, where Raise looks for a folder each time, so it suits long listings.
func (f FolderFloors) Kept(incident string) (func(owner, name string) bool, error) {
	folders, err := os.ReadDir(filepath.Join(string(f), fileName(incident)))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return func(owner, name string) bool {
		_, found := slices.BinarySearchFunc(folders, fileName(owner+"/"+name), func(e fs.DirEntry, name string) int { return strings.Compare(e.Name(), name) })
		return found
	}, nil
}

func fileName(text string) string {
	sum := sha256.Sum256([]byte(text))
	return hex.EncodeToString(sum[:16])
}
