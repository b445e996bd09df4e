package fieldtest

import (
	"crypto/rand"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"syscall"
	"testing"

	"example.com/cairn/internal/device/api/schema"
	"example.com/cairn/internal/model/item"
)

func randomBody(bytes int) string {
	body := make([]byte, bytes)
	rand.Read(body)
	return string(body)
}

func TestThreeHopsWithLossAndASplit(t *testing.T) {
	t.Parallel()
	const lossPercent = 10
	f := newField(t)
	west, middle, east := [2]string{"ada", "bob"}, [2]string{"bob", "cyd"}, [2]string{"cyd", "dee"}
	f.connect(lossPercent, west, middle, east)
	ada, _, _, dee := f.addDevice("ada", "flood"), f.addDevice("bob", "flood"), f.addDevice("cyd", "flood"), f.addDevice("dee", "flood")
	first, second := randomBody(100_000), randomBody(100_000)
	ada.saves("map", first)
	dee.reads("ada/map", first)
	if blames := dee.interfaceRisks(); len(blames) > 0 {
		t.Errorf("ordinary loss is no fault of the interface, but: %s", blames)
	}
	// Few beacons carry a name, so a neighbour may go by its ID for a while.
	known := []string{"cyd", fmt.Sprintf("#%08x", uint32(item.IDOf("cyd")))}
	if neighbours := dee.status().Neighbours; len(neighbours) != 1 || !slices.Contains(known, neighbours[0].Name) {
		t.Errorf("dee hears %+v", neighbours)
	}
	f.eventually("dee learns cyd's name", func() bool {
		neighbours := dee.status().Neighbours
		return len(neighbours) == 1 && neighbours[0].Name == "cyd"
	})

	f.connect(lossPercent, west, east)
	ada.saves("map", second)
	ada.saves("hazard", "gas")
	if status, answer := dee.call("GET", "/v1/items/ada/hazard?min=0", ""); status != http.StatusServiceUnavailable || !strings.Contains(answer, schema.Unreachable) {
		t.Errorf("across the split: %d %s", status, answer)
	}
	dee.reads("ada/map", first)

	f.connect(lossPercent, west, middle, east)
	dee.reads("ada/map", second)
	dee.reads("ada/hazard", "gas")
}

func TestTheInterfaceGoesAwayAndComesBack(t *testing.T) {
	t.Parallel()
	f := newField(t)
	f.connect(0, [2]string{"ada", "bob"})
	ada, bob := f.addDevice("ada", "flood"), f.addDevice("bob", "flood")
	ada.saves("before", "x")
	for name, outage := range map[string]struct{ begin, end func() }{
		"down":      {func() { ada.link("set", "dev", "radio0", "down") }, func() { ada.link("set", "dev", "radio0", "up") }},
		"unplugged": {func() { ada.link("delete", "dev", "radio0") }, ada.plugIn},
	} {
		blamed := func() bool { return len(ada.interfaceRisks()) > 0 }
		outage.begin()
		f.eventually("status blames the interface", blamed)
		if status, answer := ada.call("PUT", "/v1/items/me/"+name+"?queue=ok&wait=0", name); status != http.StatusAccepted {
			t.Errorf("while %s: %d %s", name, status, answer)
		}
		outage.end()
		bob.reads("ada/"+name, name)
		f.eventually("status clears the interface", func() bool { return !blamed() })
	}
}

func TestFramesThatWaitThroughAPauseAreDropped(t *testing.T) {
	t.Parallel()
	f := newField(t)
	f.connect(0, [2]string{"ada", "bob"})
	ada, bob := f.addDevice("ada", "flood"), f.addDevice("bob", "flood")
	ada.saves("before", "x")
	bob.pause()
	status, answer := ada.call("PUT", "/v1/items/me/during?wait=3s", "x")
	f.eventually("ada misses bob", func() bool { return ada.status().Hearing == schema.HearingNothing })
	f.check(bob.node.Process.Signal(syscall.SIGCONT))
	if status != http.StatusServiceUnavailable {
		t.Errorf("with the only neighbour paused: %d %s", status, answer)
	}
	f.eventually("bob drops late frames", func() bool { return bob.status().Counters["frames_late"] > 0 })
	ada.saves("after", "x")
}

func TestAWrongKeyIsToldFromSilence(t *testing.T) {
	t.Parallel()
	f := newField(t)
	f.connect(0)
	ada, eve := f.addDevice("ada", "flood"), f.addDevice("eve", "drill")
	if hearing := ada.status().Hearing; hearing != schema.HearingNothing {
		t.Errorf("out of range: %s", hearing)
	}
	f.connect(0, [2]string{"ada", "eve"})
	f.eventually("eve reports a wrong key", func() bool { return eve.status().Hearing == schema.HearingWrongKey })
	f.connect(0)
	f.eventually("eve reports silence", func() bool { return eve.status().Hearing == schema.HearingNothing })
}
