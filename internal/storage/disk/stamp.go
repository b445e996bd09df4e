//go:build linux

package disk

import "golang.org/x/sys/unix"

// Stamp returns those of a file.
func (d *Dir) Stamp(name string) (s Stamp) {
	var info unix.Stat_t
	if unix.Stat(d.join(name), &info) == nil {
		s.Changed, s.Written = info.Ctim.Nano(), info.Mtim.Nano()
	}
	var more unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, d.join(name), 0, unix.STATX_BTIME, &more) == nil && more.Mask&unix.STATX_BTIME != 0 {
		s.Born = more.Btime.Sec*1e9 + int64(more.Btime.Nsec)
	}
	return s
}
