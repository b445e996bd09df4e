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
	case err == nil && o.Crews != nil:
		return nil, errors.New("--crews sizes a built-in scenario, not a folder")
	case err == nil:
		s, err := loadFolder(dir, o.progress())
		if err != nil {
			return nil, err
		}
		o.apply(&s.Settings)
		return o.finish(s)
	case isBuiltIn(folderOrName):
		return o.BuiltIn(folderOrName)
	}
	return nil, fmt.Errorf("%q is neither a folder with a %s nor a built-in scenario (%s)", folderOrName, settingsFile, strings.Join(Names(), ", "))
}

// finish checks the overridden settings and adds the random faults.
func (o Overrides) finish(s *Scenario) (*Scenario, error) {
	if err := s.Settings.check(); err != nil {
		return nil, err
	}
	if o.FaultsEvery != nil {
		if err := s.AddRandomFaults(*o.FaultsEvery); err != nil {
			return nil, err
		}
	}
	return s, nil
}

func (o Overrides) progress() io.Writer { return cmp.Or(o.Progress, io.Discard) }
