package main

import (
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"

	"example.com/cairn/client"
)

// stateFolder returns one of the folders of whoever runs the command.
func stateFolder(name string) (string, error) {
	state := os.Getenv("XDG_STATE_HOME")
	if state == "" {
		home, err := os.UserHomeDir()
		if err != nil {
			return "", fmt.Errorf("set XDG_STATE_HOME: %w", err)
		}
		state = filepath.Join(home, ".local", "state")
	}
	return filepath.Join(state, "cairn", name), nil
}

// userFloors are that user's floors.
type userFloors struct{}

func (userFloors) folder() (client.FolderFloors, error) {
	_, _ = shownVersions{}.folder() // if that fails, early floors only pass for unread
	folder, err := stateFolder("floors")
	return client.FolderFloors(folder), err
}

func (u userFloors) Raise(id client.ItemID, version uint64) (uint64, error) {
	folder, err := u.folder()
	if err != nil {
		return 0, err
	}
	return folder.Raise(id, version)
}

// ofMany returns a quick way to look up the floors of many items. Where none can be kept, nothing has been read.
func (u userFloors) ofMany(incident string) func(owner, name string) uint64 {
	folder, err := u.folder()
	var kept func(owner, name string) bool
	if err == nil {
		kept, err = folder.Kept(incident)
	}
	return func(owner, name string) (floor uint64) {
		if err == nil && kept(owner, name) {
			floor, _ = folder.Raise(client.ItemID{Incident: incident, Owner: owner, Name: name}, 0)
		}
		return floor
	}
}

// commandFloors are the user's, for one command.
type commandFloors struct {
	optional bool // the command only writes, and shows nothing that it reads
	failure  atomic.Pointer[error]
	risen    map[client.ItemID]rise // if it is not nil, it takes each floor that rises, from one goroutine
}

type rise struct{ from, to uint64 }

func (f *commandFloors) Raise(id client.ItemID, version uint64) (uint64, error) {
	if f.risen != nil && version != 0 {
		if before, _ := (userFloors{}).Raise(id, 0); before < version {
			f.risen[id] = rise{before, version}
		}
	}
	floor, err := userFloors{}.Raise(id, version)
	if err != nil && f.optional {
		f.note(err)
		return version, nil
	}
	return floor, err
}

// Unnamed lets a board tell that its device lacks what an early release has read.
func (*commandFloors) Unnamed(incident string, known []client.Heard) (string, error) {
	folder, err := userFloors{}.folder()
	if err != nil {
		return "", err
	}
	return folder.Unnamed(incident, known)
}

// note takes the result of a change that no write depends on.
func (f *commandFloors) note(err error) {
	if err != nil {
		f.failure.CompareAndSwap(nil, &err)
	}
}

// unkept is for a command that has saved something, once it has said so.
func (f *commandFloors) unkept() error {
	if err := f.failure.Load(); err != nil {
		return fmt.Errorf("what is called saved is saved, but your floors cannot be kept: %w", *err)
	}
	return nil
}
