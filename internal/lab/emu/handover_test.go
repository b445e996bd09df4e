package emu

import (
	"fmt"
	"net/http"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"

	"example.com/cairn/internal/lab/scenario"
)

func TestItemsOutlastACrewThatHasHandedOver(t *testing.T) {
	long(t)
	for name, relief := range map[string]struct {
		metres float64
		flags  []string
	}{
		"to another group":         {metres: 80},
		"to a crew that stands by": {metres: 5, flags: []string{"--to", "d004,d005"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const crew, items = 4, 24
			s, out := inLine(600, 0, 1, 2, 3, relief.metres, relief.metres+1, relief.metres+2, relief.metres+3), t.TempDir()
			s.Items = nil
			for i := range items {
				s.Items = append(s.Items, scenario.Item{Owner: i % crew, Name: fmt.Sprint("record-", i), Bytes: 30_000, Exists: true})
			}
			devices := startLab(t, "up", written(t, s), "--out", out).cluster(t, out).Devices
			leaving, staying := devices[:crew], devices[crew:]
			bodies := map[string]string{}
			for _, it := range s.Items {
				path := "/v1/items/" + leaving[it.Owner].Name + "/" + it.Name
				response, body := leaving[it.Owner].call(t, http.MethodGet, path+"?min=0&wait=1m", "")
				if bodies[path] = body; response.StatusCode != http.StatusOK {
					t.Fatalf("its owner cannot read %s: %s", path, body)
				}
			}
			for _, d := range staying {
				if _, copies := d.call(t, http.MethodGet, "/v1/copies", ""); strings.Contains(copies, "record") {
					t.Fatalf("%s holds %s from the start", d.Name, copies)
				}
			}

			for _, d := range leaving {
				command := exec.Command(must(program())(t), append([]string{"handover", "--node", d.URL, "--wait", patience.String()}, relief.flags...)...)
				if said, err := command.CombinedOutput(); err != nil {
					t.Fatalf("%s: %v: %s", d.Name, err, said)
				}
				if err := syscall.Kill(d.Pid, syscall.SIGKILL); err != nil {
					t.Fatal(err)
				}
			}
			eventually(t, "the crew is off", func() bool { return !slices.ContainsFunc(leaving, Device.running) })
			for path, want := range bodies {
				if response, got := staying[crew-1].call(t, http.MethodGet, path+"?min=0&wait=1m", ""); response.StatusCode != http.StatusOK || got != want {
					t.Errorf("%s: %s, %d bytes", path, response.Status, len(got))
				}
			}
		})
	}
}
