// Package machine reads from Linux how much memory there is, and how much memory and CPU time a process uses.
package machine

import (
	"bytes"
	"fmt"
	"io/fs"
	"os"
)

var root = os.DirFS("/")

// containerLimits are where a container finds its limit, under cgroup 2 and under cgroup 1.
var containerLimits = []string{"sys/fs/cgroup/memory.max", "sys/fs/cgroup/memory/memory.limit_in_bytes"}

// Memory returns the bytes that the machine has, and those that are not in use. In a container neither is above its limit.
func Memory() (total, available int64) { return memory(root) }

func memory(root fs.FS) (total, available int64) {
	total = kilobyteField(root, "proc/meminfo", "MemTotal")
	for _, path := range containerLimits {
		text, _ := fs.ReadFile(root, path)
		if limit, ok := number(text); ok { // not "max"
			total = min(total, limit)
		}
	}
	return total, min(total, kilobyteField(root, "proc/meminfo", "MemAvailable"))
}

// PrivateBytes returns the memory that a process shares with no other, or 0 if it has gone.
func PrivateBytes(pid int) int64 {
	return kilobyteField(root, fmt.Sprintf("proc/%d/status", pid), "RssAnon")
}

// kilobyteField returns the bytes that a "Name: N kB" line of a file stands for, or 0.
func kilobyteField(root fs.FS, path, name string) int64 {
	text, _ := fs.ReadFile(root, path)
	_, rest, _ := bytes.Cut(text, []byte(name+":"))
	kilobytes, _ := number(rest)
	return kilobytes << 10
}

func number(text []byte) (n int64, ok bool) {
	_, err := fmt.Sscan(string(text), &n)
	return n, err == nil
}
