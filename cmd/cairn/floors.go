package main

import (
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"

	"example.com/cairn/client"
)

// userFloors are the floors of whoever runs the command.
type userFloors struct{}

func (userFloors) Raise(id client.ItemID, version uint64) (uint64, error) {
	state := os.Getenv("XDG_STATE_HOME")
	if state == "" {
		home, err := os.UserHomeDir()
		if err != nil {
			return 0, fmt.Errorf("set XDG_STATE_HOME: %w", err)
		}
		state = filepath.Join(home, ".local", "state")
	}
	return client.FolderFloors(filepath.Join(state, "cairn", "floors")).Raise(id, version)
}

// commandFloors are the user's, for one command.
type commandFloors struct {
	optional bool // the command only writes, and shows nothing that it reads
	failure  atomic.Pointer[error]
}

func (f *commandFloors) Raise(id client.ItemID, version uint64) (uint64, error) {
	floor, err := userFloors{}.Raise(id, version)
	if err != nil && f.optional {
		f.failure.CompareAndSwap(nil, &err)
		return version, nil
	}
	return floor, err
}

// unkept is for a command that has saved something, once it has said so.
func (f *commandFloors) unkept() error {
	if err := f.failure.Load(); err != nil {
		return fmt.Errorf("what is called saved is saved, but your floors cannot be kept: %w", *err)
	}
	return nil
}
