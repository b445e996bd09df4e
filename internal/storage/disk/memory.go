//go:build linux

package disk

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"unsafe"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// InMemory reports whether what is written to a path is gone once the power is, however it was synced.
func InMemory(path string) bool {
	var system unix.Statfs_t
	var file unix.Stat_t
	if unix.Statfs(path, &system) != nil || unix.Stat(path, &file) != nil {
		return false
	}
	if system.Type == unix.OVERLAYFS_SUPER_MAGIC {
		if upper := upperFolder(system); upper != "" {
			return InMemory(upper)
		}
		return cannotDropPages(path)
	}
	return isMemory(system) || deviceInMemory(fmt.Sprintf("/sys/dev/block/%d:%d", unix.Major(uint64(file.Dev)), unix.Minor(uint64(file.Dev))))
}

// upperFolder returns where an overlay keeps its changes, if that is in sight. An overlay reports that file system's size as its own.
func upperFolder(overlay unix.Statfs_t) string {
	mounts, _ := procfs.GetMounts() // without them it is not in sight
	for _, mount := range mounts {
		var system unix.Statfs_t
		upper := mount.SuperOptions["upperdir"]
		if unix.Statfs(upper, &system) == nil && system.Type != overlay.Type && system.Blocks == overlay.Blocks && system.Files == overlay.Files {
			return upper
		}
	}
	return ""
}

// cannotDropPages sees through an overlay in a container, or one that a boot script has made the root:
// the system forgets a synced page when asked, unless it has nowhere to read it back from.
func cannotDropPages(folder string) bool {
	file, err := os.CreateTemp(folder, "*.tmp")
	if err != nil {
		return false
	}
	defer file.Close()
	size, fd := os.Getpagesize(), int(file.Fd())
	removeErr := os.Remove(file.Name())
	if _, err = file.Write(make([]byte, size)); errors.Join(removeErr, err, file.Sync(), unix.Fadvise(fd, 0, 0, unix.FADV_DONTNEED)) != nil {
		return false
	}
	page, err := unix.Mmap(fd, 0, size, unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return false
	}
	defer unix.Munmap(page)
	var state byte
	_, _, failure := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&page[0])), uintptr(size), uintptr(unsafe.Pointer(&state)))
	return failure == 0 && state&1 != 0
}

var ramDisk = regexp.MustCompile(`/z?ram\d+(p\d+)?(/|$)`)

// deviceInMemory takes a block device's link in sysfs.
func deviceInMemory(link string) bool {
	if image, err := os.ReadFile(filepath.Join(link, "loop/backing_file")); err == nil {
		var system unix.Statfs_t // not InMemory: after a change of root, that path may lead into the image itself
		return unix.Statfs(strings.TrimSuffix(string(image), "\n"), &system) == nil && isMemory(system)
	}
	if layers, _ := filepath.Glob(filepath.Join(link, "slaves/*")); slices.ContainsFunc(layers, deviceInMemory) { // under the device mapper or RAID
		return true
	}
	device, _ := os.Readlink(link) // a file system may have no device
	return ramDisk.MatchString(device)
}

func isMemory(system unix.Statfs_t) bool {
	return uint32(system.Type) == unix.TMPFS_MAGIC || uint32(system.Type) == unix.RAMFS_MAGIC
}
