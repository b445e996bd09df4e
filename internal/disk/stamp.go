package disk

import "golang.org/x/sys/unix"

// Stamp returns when a file's inode last changed, or 0. No program can give that time to a copy.
func (d *Dir) Stamp(name string) int64 {
	var info unix.Stat_t
	if unix.Stat(d.join(name), &info) != nil {
		return 0
	}
	return info.Ctim.Nano()
}
