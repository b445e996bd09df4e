package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
)

// Load returns the scenario in a folder, or the built-in one of that name.
func Load(folderOrName string) (*Scenario, error) { return Overrides{}.Load(folderOrName) }

// Load returns the scenario in a folder, or the built-in one of that name, with
// the overrides applied. A folder of the same name goes first. Every row has
// been checked, so a run does not fail half way on bad input.
func (o Overrides) Load(folderOrName string) (*Scenario, error) {
	dir := folderOrName
	if filepath.Base(dir) == settingsFile {
		dir = filepath.Dir(dir)
	}
	_, err := os.Stat(filepath.Join(dir, settingsFile))
	switch {
	case err == nil && (o.Crews != nil || o.Items != nil || o.ReadsPerS != nil || o.WritesPerS != nil || o.Notice != nil):
		return nil, errors.New("--crews, --items, --read-rate, --write-rate and --notice shape a generated scenario; a folder has its own")
	case err == nil:
		s, err := loadFolder(dir, o.progress())
		if err != nil {
			return nil, err
		}
		if o.Seconds != nil && *o.Seconds > s.Seconds {
			fmt.Fprintf(o.progress(), "%s was written for %d s; --seconds adds no movement or operations after that\n", dir, s.Seconds)
		}
		if err := o.apply(&s.Settings); err != nil {
			return nil, err
		}
		return o.addEvents(s)
	}
	var names []string
	for _, b := range BuiltIns() {
		if names = append(names, b.Name); b.Name == folderOrName {
			return b.draw(o)
		}
	}
	return nil, fmt.Errorf("%q is neither a folder with a %s nor a built-in scenario (%s)", folderOrName, settingsFile, strings.Join(names, ", "))
}

// addEvents adds the urgent writes and faults that any scenario may be given.
func (o Overrides) addEvents(s *Scenario) (*Scenario, error) {
	if o.UrgentEvery != nil {
		if err := s.addUrgentWrites(*o.UrgentEvery, *cmp.Or(o.UrgentBytes, new(0))); err != nil {
			return nil, err
		}
	} else if o.UrgentBytes != nil {
		return nil, errors.New("--urgent-bytes needs --urgent-every")
	}
	if o.FaultsEvery != nil {
		if err := s.AddRandomFaults(*o.FaultsEvery); err != nil {
			return nil, err
		}
	}
	return s, nil
}

func (o Overrides) progress() io.Writer { return cmp.Or(o.Progress, io.Discard) }
