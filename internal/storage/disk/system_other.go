//go:build !linux

package disk

import (
	"io/fs"
	"os"
	"syscall"
)

// errBrokenStructure has a number of its own only on Linux.
var errBrokenStructure error = syscall.EIO

// makeAlike cannot copy these systems' access lists, so a user's file is changed in place.
func makeAlike(*os.File, string, fs.FileInfo) bool { return false }
