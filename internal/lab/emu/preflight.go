package emu

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"syscall"

	"example.com/cairn/internal/lab/machine"
	"example.com/cairn/internal/lab/scenario"
)

// What a run takes, with its share of the lab's own work. See docs/lab.md.
const (
	devicesPerCore      = 64
	memoryPerDevice     = 20e6 // with a small catalog
	memoryPerItem       = 600  // on each device
	diskPerItem         = 200  // of catalog, on each device
	filesOfLab          = 128
	filesPerDevice      = 6 // port, stream, stderr, process handle, connection and one to spare
	maxOpenFiles        = 1 << 20
	airShareOfOneDevice = 0.5 // of the channel's bytes, at most, end up on one disk
)

// Machine is what a run can draw on.
type Machine struct {
	Cores, OpenFiles       int
	MemoryBytes, DiskBytes int64
}

// ThisMachine measures this machine, and the disk that the run's data folders would go on.
func ThisMachine(c *Config) (Machine, error) {
	m := Machine{Cores: runtime.GOMAXPROCS(0), OpenFiles: openFileLimit()}
	_, m.MemoryBytes = machine.Memory()
	var disk syscall.Statfs_t
	path := c.dataRoot()
	err := syscall.Statfs(path, &disk)
	for errors.Is(err, fs.ErrNotExist) && path != filepath.Dir(path) {
		path = filepath.Dir(path)
		err = syscall.Statfs(path, &disk)
	}
	if err != nil {
		return m, fmt.Errorf("%s: %w", path, err)
	}
	m.DiskBytes = int64(disk.Bavail) * int64(disk.Bsize)
	// What an earlier process of this part left is reused or deleted.
	_ = filepath.WalkDir(c.partFolder(), func(_ string, entry fs.DirEntry, err error) error {
		if err == nil {
			if info, err := entry.Info(); err == nil {
				m.DiskBytes += info.Size()
			}
		}
		return nil
	})
	return m, nil
}

// openFileLimit is the hard limit, to which Go raises the soft one.
func openFileLimit() int {
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // fails only for bad arguments
	return int(min(limit.Cur, maxOpenFiles))
}

// resource is one thing that each device needs some of.
type resource struct {
	name            string
	have, perDevice float64
}

func (r resource) devices() int { return int(max(r.have, 0) / r.perDevice) }

func (m Machine) resources(s *scenario.Scenario) []resource {
	var all float64
	for _, it := range s.Items {
		all += float64(it.Bytes)
	}
	own, items := all/float64(s.Devices()), float64(len(s.Items))
	heard := airShareOfOneDevice * float64(s.Radio.BitsPerS) / 8 * float64(s.Seconds)
	disk := own + min(float64(s.CopyBudgetBytes), all, own+heard) + items*diskPerItem + 1
	return []resource{
		{"cores", float64(m.Cores), 1.0 / devicesPerCore},
		{"GB of memory", float64(m.MemoryBytes) / 1e9, (memoryPerDevice + items*memoryPerItem) / 1e9},
		{"GB of disk", float64(m.DiskBytes) / 1e9, disk / 1e9},
		{"open files", float64(m.OpenFiles - filesOfLab), filesPerDevice},
	}
}

// Holds returns how many devices of a scenario the machine can run.
func (m Machine) Holds(s *scenario.Scenario) int {
	devices := math.MaxInt
	for _, r := range m.resources(s) {
		devices = min(devices, r.devices())
	}
	return devices
}

// Preflight returns an error that says what is short and what would fit, unless the machine can run its part.
func (m Machine) Preflight(c *Config) error {
	own := c.shares()[c.Part]
	devices, fit := own.end-own.first, m.Holds(c.Scenario)
	if devices <= fit {
		return nil
	}
	var short []string
	for _, r := range m.resources(c.Scenario) {
		if r.devices() < devices {
			short = append(short, fmt.Sprintf("%s %s and this machine has %s", figure(r.perDevice*float64(devices)), r.name, figure(r.have)))
		}
	}
	advice := "No device would fit"
	if fit > 0 {
		advice = fmt.Sprintf("%d devices would fit: play a smaller scenario, or spread this one over %d such machines with --part",
			fit, (c.Scenario.Devices()+fit-1)/fit)
	}
	return fmt.Errorf("%d devices need about %s. %s. --force starts anyway", devices, strings.Join(short, "; they need "), advice)
}

func figure(n float64) string { return strconv.FormatFloat(math.Round(n*10)/10, 'f', -1, 64) }
