package emu

import (
	"net/http"
	"slices"
	"strings"
	"syscall"
	"testing"

	"example.com/cairn/internal/lab/scenario"
)

func TestUpServesThreeHopsAwayAndNotBeyondASplit(t *testing.T) {
	t.Parallel()
	// Device 1 is the owner's only neighbour, so the reader is three hops from the backup too.
	folder, out := written(t, inLine(60, 0, 100, 200, 300, 400, 2000)), t.TempDir()
	l := startLab(t, "up", folder, "--out", out)
	devices := l.cluster(t, out).Devices
	owner, reader, stranger := devices[0], devices[4], devices[5]
	path := "/v1/items/" + owner.Name + "/hazard"

	eventually(t, "the owner has saved the item", func() bool {
		response, _ := owner.call(t, http.MethodPut, path, "gas leak")
		return response.StatusCode < http.StatusMultipleChoices
	})
	eventually(t, "the far device has read it", func() bool {
		response, body := reader.call(t, http.MethodGet, path, "")
		return response.StatusCode == http.StatusOK && body == "gas leak"
	})
	response, body := stranger.call(t, http.MethodGet, path+"?wait=1s", "")
	if response.StatusCode != http.StatusServiceUnavailable || !strings.Contains(body, "unreachable in this island") {
		t.Errorf("beyond the split: %s %s", response.Status, body)
	}

	elsewhere := t.TempDir()
	other := startLab(t, "up", folder, "--out", elsewhere).cluster(t, elsewhere).Devices[0]
	if status, _ := other.call(t, http.MethodGet, "/v1/status", ""); status.Header.Get("Cairn-Incident") == response.Header.Get("Cairn-Incident") {
		t.Error("two runs share an incident, so a client would carry floors from one to the other")
	}
	second := startLab(t, "up", "laptop", "--out", out)
	if second.exitCode(t) != 1 || !strings.Contains(second.output(), "another run is using") {
		t.Error("a second lab was let into the same folder")
	}
	if code := l.stop(t, syscall.SIGTERM); code != 0 || slices.ContainsFunc(devices, Device.running) {
		t.Errorf("exit code %d, or a device still runs", code)
	}
}

func TestKilledLabLeavesNoProcessNotEvenAPausedOne(t *testing.T) {
	t.Parallel()
	s, out := inLine(60, 0, 50), t.TempDir()
	s.Faults = []scenario.Fault{{Kind: scenario.Pause, Device: 1}}
	l := startLab(t, "up", written(t, s), "--out", out)
	devices := l.cluster(t, out).Devices
	eventually(t, "the device is paused", devices[1].paused)
	if !devices[0].running() || !devices[1].running() {
		t.Fatal("cluster.json does not name the devices' processes")
	}
	l.stop(t, syscall.SIGKILL)
	eventually(t, "the devices have gone", func() bool { return !slices.ContainsFunc(devices, Device.running) })
}
