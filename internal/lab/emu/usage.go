package emu

import (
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
