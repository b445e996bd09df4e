package sim

import (
	"bufio"
	"encoding/gob"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"example.com/cairn/internal/lab/district"
	"example.com/cairn/internal/storage/disk/fake"
)

// savedName is the one file in which a run leaves its past, and then an image of its disks.
const savedName = "disks.gob"

// ErrCannotGoOn marks a folder or a scenario that is of no use for Options.From or SaveTo.
var ErrCannotGoOn = errors.New("cannot carry disks from run to run")

func (s *Sim) disks() (disks []*fake.Disk) {
	for _, d := range s.devices {
		disks = append(disks, d.disk)
	}
	return disks
}

// resume loads the disks that the run starts from, if any. It also finds out, before the run, whether they can be saved.
func (s *Sim) resume() (past district.Past, err error) {
	if s.options.From != "" || s.options.SaveTo != "" {
		err = s.CanGoOn()
	}
	if err == nil && s.options.SaveTo != "" {
		err = os.MkdirAll(s.options.SaveTo, 0o777)
	}
	if err == nil && s.options.From != "" {
		past, err = s.load()
	}
	if err != nil {
		return past, fmt.Errorf("%w: %w", ErrCannotGoOn, err)
	}
	for _, d := range s.devices {
		d.skew = past.Elapsed // wall clocks go on
	}
	return past, nil
}

func (s *Sim) load() (past district.Past, err error) {
	file, err := os.Open(filepath.Join(s.options.From, savedName))
	if err != nil {
		return past, err
	}
	defer file.Close()
	r := bufio.NewReader(file) // of which a decoder reads no more than it needs
	if err := gob.NewDecoder(r).Decode(&past); err != nil {
		return past, err
	}
	if err := s.clients.Resume(past); err != nil {
		return past, err
	}
	return past, fake.ReadImage(r, s.disks())
}

// save stops the nodes in good order, and writes their disks. It follows Finish.
func (s *Sim) save() error {
	for _, d := range s.devices {
		if d.node != nil {
			d.node.DriveDisk(false)
			_ = d.node.Close(d.clock(s.Now())) // a failing disk is saved as it is
		}
	}
	path := filepath.Join(s.options.SaveTo, savedName)
	file, err := os.Create(path + ".tmp")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	w := bufio.NewWriter(file)
	if err := errors.Join(gob.NewEncoder(w).Encode(s.clients.Past(s.Now())), fake.WriteImage(w, s.disks()), w.Flush(), file.Close()); err != nil {
		return err
	}
	return os.Rename(file.Name(), path)
}
