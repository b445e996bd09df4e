package identity

import (
	"path/filepath"
	"slices"
)

// Enrolled returns the names of an incident folder's devices, in order.
func Enrolled(dir string) ([]string, error) {
	issued, err := readRecords(filepath.Join(dir, devicesFolder))
	slices.Sort(issued)
	return slices.Compact(issued), err
}
