package fieldtest

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/cairn/internal/device/api/schema"
)

// together lets all the devices of each island hear one another.
func (f *field) together(islands ...[]*device) {
	var pairs [][2]string
	for _, island := range islands {
		for at, a := range island {
			for _, b := range island[:at] {
				pairs = append(pairs, [2]string{a.name, b.name})
			}
		}
	}
	f.connect(0, pairs...)
}

// addWithBudget adds a device that has room for so much of the others' items.
func (f *field) addWithBudget(name, budget string) *device {
	d := f.enroll(name, "flood")
	d.node = d.start(append(d.nodeCommand(), "--copy-budget", budget)...)
	d.eventually(name+" answers", func() bool { return d.status().Device == name })
	return d
}

// exitsWith runs a command that must end with a code, and returns what it printed.
func (d *device) exitsWith(code int, args ...string) string {
	d.Helper()
	command := exec.Command("ip", append([]string{"netns", "exec", d.namespace, d.path("cairn")}, args...)...)
	command.Env = append(os.Environ(), "XDG_STATE_HOME="+d.path("state"))
	output, err := command.CombinedOutput()
	if err != nil && !errors.As(err, new(*exec.ExitError)) || command.ProcessState.ExitCode() != code {
		d.Fatalf("on %s, %q ended in %v, not exit code %d:\n%s", d.name, args, err, code, output)
	}
	return string(output)
}

func fetchJSON[T any](d *device, path string) (value T) {
	d.Helper()
	status, answer := d.call("GET", path, "")
	if status != http.StatusOK {
		d.Fatalf("%s: %d %s", path, status, answer)
	}
	d.check(json.Unmarshal([]byte(answer), &value))
	return value
}

func (d *device) listedNames(query string) (names []string) {
	d.Helper()
	for _, it := range fetchJSON[schema.Listing](d, "/v1/items?"+query).Items {
		names = append(names, it.Name)
	}
	return names
}

func (d *device) kept() (prefixes []string) {
	for _, p := range fetchJSON[schema.Keeps](d, "/v1/keep").Keeps {
		prefixes = append(prefixes, p.Prefix)
	}
	return prefixes
}

func TestACrewIsReadyOnlyByWhatGoesWithIt(t *testing.T) {
	t.Parallel()
	const maps = 12 // more than one handheld holds
	f := newField(t)
	base, aide := f.addDevice("base", "flood"), f.addDevice("aide", "flood")
	f.together([]*device{base, aide})
	for n := range maps {
		base.saves(fmt.Sprint("block9/", n), randomBody(100_000))
	}
	ada, bo, cy, dee := f.addWithBudget("ada", "1400KB"), f.addWithBudget("bo", "1400KB"), f.addDevice("cy", "flood"), f.addDevice("dee", "flood")
	f.together([]*device{base, aide, ada, bo, cy, dee})
	f.eventually("base is in ada's group, and known to hold the maps", func() bool {
		return slices.Contains(ada.status().Group, "base") && len(ada.listedNames("reach=group")) == maps
	})
	ada.exitsWith(3, "ready", "block9/")

	ada.exitsWith(0, "crew", "me", "bo", "--wait", "1m")
	cy.exitsWith(0, "crew", "me", "dee", "--wait", "1m")
	dee.exitsWith(0, "next", "block9/")
	bo.exitsWith(0, "next", "block9/", "--wait", "2m")
	f.eventually("cy follows dee", func() bool { return len(fetchJSON[schema.Forecasts](cy, "/v1/next").Next) == 1 })
	cy.exitsWith(0, "next", "block9/", "--stop")
	f.eventually("dee has stopped too", func() bool { return len(fetchJSON[schema.Forecasts](dee, "/v1/next").Next) == 0 })
	for d, want := range map[*device]int{ada: 1, bo: 1, base: 0} {
		if next := fetchJSON[schema.Forecasts](d, "/v1/next").Next; len(next) != want {
			t.Errorf("after another crew has stopped its forecast, %s has %+v", d.name, next)
		}
	}

	f.together([]*device{base, aide, cy, dee}, []*device{ada, bo})
	if held := slices.Compact(slices.Sorted(slices.Values(append(ada.listedNames("held=true"), bo.listedNames("held=true")...)))); len(held) != maps {
		t.Errorf("the crew left with only %q", held)
	}
	ada.exitsWith(0, "ready", "block9/")
	bo.killNode()
	time.Sleep(3 * time.Second)
	if said := ada.exitsWith(3, "ready", "block9/"); !strings.Contains(said, "bo (SILENT)") || !strings.Contains(said, "Missing: base/block9/") {
		t.Error(said)
	}
	bo.startNode()
	bo.exitsWith(0, "ready", "block9/", "--wait", "1m")
}

func TestAnAreaTakesInTheShapesThatReachItAndCountsWhatHasNoPlace(t *testing.T) {
	t.Parallel()
	const street = "53.5463,9.98" // 700 m from the middle of the flood
	f := newField(t)
	base, aide := f.addDevice("base", "flood"), f.addDevice("aide", "flood")
	f.together([]*device{base, aide})
	base.saves("rules", "no place")
	f.check(os.WriteFile(f.path("note"), []byte("gate is locked"), 0o600))
	f.check(os.WriteFile(f.path("flood.geojson"), fmt.Appendf(nil, `{"type": "Feature", "properties": {"survey": "%x"}, "geometry": {"type": "Polygon",
		"coordinates": [[[9.965, 53.531], [9.995, 53.531], [9.995, 53.549], [9.965, 53.549], [9.965, 53.531]]]}}`, randomBody(30_000)), 0o600))
	base.exitsWith(0, "put", "note", f.path("note"), "--place", street, "--wait", "1m")
	base.exitsWith(0, "put", "flood.geojson", f.path("flood.geojson"), "--wait", "1m")
	ada := f.addWithBudget("ada", "20KB")
	f.together([]*device{base, aide, ada})
	f.eventually("ada knows all three", func() bool { return len(ada.listedNames("")) == 3 && !ada.status().Behind })
	ada.exitsWith(0, "keep", "note", "--wait", "1m")
	if said := ada.exitsWith(3, "ready", "--near", street); !strings.Contains(said, "Missing: base/flood.geojson") || !strings.Contains(said, "1 item with no place") {
		t.Error(said)
	}
	if held, others := ada.listedNames("held=true"), ada.listedNames("held=no"); len(held)+len(others) != 3 || slices.Contains(others, "note") {
		t.Errorf("held are %q, and not held %q", held, others)
	}
}

func TestAMistypedOwnerIsNoSuccess(t *testing.T) {
	t.Parallel()
	f := newField(t)
	ada, bo := f.addDevice("ada", "flood"), f.addDevice("bo", "flood")
	f.together([]*device{ada, bo})
	ada.saves("note", "gas")
	bo.exitsWith(0, "ready", "--wait", "1m")
	if ready := fetchJSON[schema.Readiness](bo, "/v1/ready?owner=aba"); ready.Ready {
		t.Errorf("%+v", ready)
	}
	for _, command := range []string{"ready", "ls", "keep", "keep --group", "next", "keep --wait 1s", "next --wait 1s"} {
		bo.exitsWith(3, append(strings.Fields(command), "--owner", "aba")...)
		bo.exitsWith(0, append(strings.Fields(strings.ReplaceAll(command, "1s", "1m")), "--owner", "ada")...)
	}
}

func TestMembersThatKeptTooMuchApartFollowTheSameKeeps(t *testing.T) {
	t.Parallel()
	const each = 12
	f := newField(t)
	crew := []*device{f.addDevice("ada", "flood"), f.addDevice("bo", "flood")}
	f.together(crew)
	crew[0].call("PUT", "/v1/crew?member=ada&member=bo", "")
	f.eventually("they hear each other", func() bool { return len(crew[0].status().Group) == 2 && len(crew[1].status().Group) == 2 })
	f.together()
	for _, d := range crew {
		for n := range each {
			if status, answer := d.call("PUT", fmt.Sprintf("/v1/keep?group=true&prefix=%s/%d/", d.name, n), ""); status != http.StatusOK {
				t.Fatal(status, answer)
			}
		}
	}
	f.together(crew)
	f.eventually("both follow all", func() bool { return len(crew[0].kept()) == 2*each && slices.Equal(crew[0].kept(), crew[1].kept()) })
	if status, answer := crew[1].call("PUT", "/v1/keep?group=true&prefix=more/", ""); status != http.StatusInsufficientStorage {
		t.Error(status, answer)
	}
}
