package emu

import (
	"net/http"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/cairn/internal/lab/scenario"
)

// Under lru nothing is copied unless it has to be.
func TestAnItemOutlastsALowBatteryAndAShutdown(t *testing.T) {
	long(t)
	s, out := inLine(600, 0, 1, 5, 6), t.TempDir()
	s.Items = []scenario.Item{{Name: "record", Bytes: 3000, Exists: true}}
	s.Faults = []scenario.Fault{{At: time.Second, Kind: scenario.LowBattery, Device: 1, Arg: 600}}
	devices := startLab(t, "up", written(t, s), "--policy", "lru", "--out", out).cluster(t, out).Devices
	says := func(d Device, path, text string) bool {
		_, answer := d.call(t, http.MethodGet, path, "")
		return strings.Contains(answer, text)
	}
	keeps := func(device int) bool { return says(devices[device], "/v1/copies", `"backup":true`) }
	eventually(t, "the backup is low", func() bool { return says(devices[1], "/v1/status", `"low":true`) })
	eventually(t, "another device stands in for it", func() bool { return keeps(2) || keeps(3) })
	if err := syscall.Kill(devices[0].Pid, syscall.SIGTERM); err != nil {
		t.Fatal(err)
	}
	eventually(t, "the owner has stopped, and both others keep its item", func() bool { return !devices[0].running() && keeps(2) && keeps(3) })
}
