package emu

import (
	"bytes"
	"fmt"
	"os"
	"syscall"
	"time"

	"example.com/cairn/internal/lab/record"
)

const blockBytes = 512 // the unit of getrusage's block counts

// usage is what a device cost its machine, in one process or in several.
type usage struct {
	Device       int
	Lifetime     time.Duration
	CPU          time.Duration
	PrivateBytes int64 // the peak
	WrittenBytes int64
}

func (u *usage) add(more usage) {
	u.Lifetime += more.Lifetime
	u.CPU += more.CPU
	u.PrivateBytes = max(u.PrivateBytes, more.PrivateBytes)
	u.WrittenBytes += more.WrittenBytes
}

func cpuOf(r *syscall.Rusage) time.Duration { return time.Duration(r.Utime.Nano() + r.Stime.Nano()) }

// ownCPU is the processor time of the lab's process, without its devices.
func ownCPU() time.Duration {
	var r syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &r) // fails only for bad arguments
	return cpuOf(&r)
}

// privateBytes returns the memory that a process shares with no other, or 0 if it has gone.
func privateBytes(pid int) int64 {
	return kilobyteField(fmt.Sprintf("/proc/%d/status", pid), "RssAnon")
}

// kilobyteField returns the bytes that a "Name: N kB" line of a file stands for, or 0.
func kilobyteField(path, name string) int64 {
	text, _ := os.ReadFile(path)
	_, rest, _ := bytes.Cut(text, []byte(name+":"))
	var kilobytes int64
	if _, err := fmt.Sscan(string(rest), &kilobytes); err != nil {
		return 0
	}
	return kilobytes << 10
}

// summarise leaves out devices whose part died before it could measure them.
func summarise(devices []usage, storedBytes []int64) *record.Usage {
	var sum record.Usage
	var measured int64
	for device, u := range devices {
		if u.Lifetime == 0 {
			continue
		}
		measured++
		share := u.CPU.Seconds() / u.Lifetime.Seconds()
		sum.CPUMean += share
		sum.CPUMax = max(sum.CPUMax, share)
		sum.PrivateMeanBytes += u.PrivateBytes
		sum.PrivateMaxBytes = max(sum.PrivateMaxBytes, u.PrivateBytes)
		sum.WrittenMeanBytes += u.WrittenBytes
		sum.StoredMeanBytes += storedBytes[device]
	}
	measured = max(measured, 1)
	sum.CPUMean /= float64(measured)
	sum.PrivateMeanBytes /= measured
	sum.WrittenMeanBytes /= measured
	sum.StoredMeanBytes /= measured
	return &sum
}
