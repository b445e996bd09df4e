package crewtest

import (
	"os"
	"path/filepath"
)

// ReportLost revokes a device, and returns the file for the others to import.
func (d *Device) ReportLost() []byte {
	path := filepath.Join(d.crew.folder, d.identity.Device+".revocation")
	must(d.crew.incident.Revoke(d.identity.Device))
	check(d.crew.incident.SaveRevocation(path))
	return must(os.ReadFile(path))
}
