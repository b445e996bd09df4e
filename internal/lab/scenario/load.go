package scenario

import "fmt"

// Load returns the scenario in a folder, or the built-in one of that name.
func Load(folderOrName string) (*Scenario, error) { return Overrides{}.Load(folderOrName) }

// Load returns the scenario in a folder, or the built-in one of that name, with the overrides applied.
func (o Overrides) Load(folderOrName string) (*Scenario, error) {
	return nil, fmt.Errorf("%s: no such scenario", folderOrName)
}
