package scenario

import (
	"io"
	"slices"
	"strconv"
	"strings"

	"example.com/cairn/internal/lab/textfile"
	"example.com/cairn/internal/model/item"
)

var siteColumns = []string{"device", "site"}

// NameOf returns the name under which a device is enrolled, which has its site if it has one.
func (s *Scenario) NameOf(device int) string {
	if site := s.SiteOf(device); site != "" {
		return DeviceName(device) + "@" + site
	}
	return DeviceName(device)
}

// SiteOf returns the site for which a device is enrolled, or "".
func (s *Scenario) SiteOf(device int) string {
	if device < len(s.Sites) {
		return s.Sites[device]
	}
	return ""
}

// SetSite enrols some devices for a site, or a base for item.AllSites.
func (s *Scenario) SetSite(site string, first, count int) {
	s.Sites = append(s.Sites, make([]string, max(first+count-len(s.Sites), 0))...)
	copy(s.Sites[first:], slices.Repeat([]string{site}, count))
}

func (s *Scenario) readSites(file *textfile.File) error {
	const device, site = 0, 1
	t := textfile.NewTable(file, siteColumns)
	for t.Next() {
		number, name := inRange(t, siteColumns, device, s.Devices()), string(t.Cell(site))
		if name == "" || strings.Contains(name, "@") || item.CheckOwner(DeviceName(number)+"@"+name) != nil {
			t.Failf("site is %q; want a short name with no @ or slash", name)
		} else if s.NameOf(number) != DeviceName(number) {
			t.Failf("device %d has a row already", number)
		}
		s.SetSite(name, number, 1)
	}
	return t.Err()
}

// writeSites writes nothing if there are none, which keeps such a scenario's hash.
func (s *Scenario) writeSites(w io.Writer) error {
	var rows [][]string
	for device, site := range s.Sites {
		if site != "" {
			rows = append(rows, []string{strconv.Itoa(device), site})
		}
	}
	return writeRows(w, siteColumns, rows, func(row []string) []string { return row })
}
