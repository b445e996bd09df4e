package fieldtest

import (
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/cairn/internal/device/api/schema"
	"example.com/cairn/internal/model/item"
)

// route lets the devices of each island reach one another.
func (f *field) route(islands ...[]string) {
	var pairs [][2]string
	for _, island := range islands {
		for i, a := range island {
			for _, b := range island[:i] {
				pairs = append(pairs, [2]string{a, b})
			}
		}
	}
	f.connect(1, pairs...)
}

// addToMesh starts a device on IPv4 alone, or with host 0 on link-local IPv6 alone.
func (f *field) addToMesh(name, incident string, host int, flags ...string) *device {
	d := f.enroll(name, incident)
	if d.radio = append([]string{"--mesh", "radio0"}, flags...); host != 0 {
		d.run("ip", "netns", "exec", d.namespace, "sh", "-c", "echo 1 >/proc/sys/net/ipv6/conf/radio0/disable_ipv6")
		d.run("ip", "-n", d.namespace, "address", "add", fmt.Sprintf("10.9.0.%d/24", host), "dev", "radio0")
	}
	d.startNode()
	return d
}

func (d *device) crash() {
	d.check(d.node.Process.Kill())
	d.eventually(d.name+" has gone", func() bool { return d.status().Device == "" })
	d.node = nil
}

func (d *device) blamesInterface(words string) func() bool {
	return func() bool {
		risks := d.interfaceRisks()
		return len(risks) == 1 && strings.Contains(risks[0], words)
	}
}

func goesBy(name, shown string) bool {
	return shown == name || shown == fmt.Sprintf("#%08x", uint32(item.IDOf(name)))
}

func TestCrewsOnAMeshOutliveASplitAKillAndALostDisk(t *testing.T) {
	t.Parallel()
	f := newField(t)
	west, east := []string{"ada", "bob", "cyd"}, []string{"dee", "eli", "fay"}
	all, devices := slices.Concat(west, east), map[string]*device{}
	f.route(all)
	for i, name := range all {
		devices[name] = f.addToMesh(name, "flood", 1+i)
	}
	ada, bob, dee, fay := devices["ada"], devices["bob"], devices["dee"], devices["fay"]
	ada.cairn("crew", "me", "bob", "cyd", "--wait", "30s")
	dee.cairn("crew", "me", "eli", "fay", "--wait", "30s")
	f.eventually("ada's group is her crew, and a tie is no member", func() bool {
		status := ada.status()
		return len(status.Neighbours) > 2 && len(status.Group) == 3 && !slices.ContainsFunc(west, func(name string) bool {
			return !slices.ContainsFunc(status.Group, func(shown string) bool { return goesBy(name, shown) })
		})
	})
	first, second := randomBody(100_000), randomBody(100_000)
	ada.saves("map", first)
	fay.reads("ada/map", first)

	f.route(west, east)
	ada.saves("map", second)
	ada.crash()
	bob.reads("ada/map", second)
	dee.saves("hazard", "gas")
	fay.reads("ada/map", first)
	f.eventually("the ties are given up", func() bool { return len(fay.status().Neighbours) == 2 })

	f.route(all)
	met := time.Now()
	fay.reads("ada/map", second)
	bob.reads("dee/hazard", "gas")
	if took := time.Since(met); took > time.Minute {
		t.Errorf("the crews converged after %v", took)
	}

	f.check(os.RemoveAll(f.path("ada.data")))
	ada.startNode()
	if status, answer := ada.call("GET", "/v1/items/ada/map?wait=30s", ""); status == http.StatusOK && answer != second {
		t.Error("with an empty disk ada served an outdated version")
	}
	ada.reads("ada/map", second)
	ada.saves("map", "third")
	fay.reads("ada/map", "third")
}

func TestAMeshAdmitsNoStrangerAndPassesARevocationOn(t *testing.T) {
	t.Parallel()
	f := newField(t)
	f.route([]string{"ada", "bob", "cy", "di", "eve"})
	ada, bob, cy := f.addToMesh("ada", "flood", 0), f.addToMesh("bob", "flood", 0), f.addToMesh("cy", "flood", 0)
	di, away, eve := f.addToMesh("di", "flood", 0), f.addToMesh("away", "flood", 0), f.addToMesh("eve", "drill", 0)
	ada.saves("hazard", "gas")
	f.eventually("eve reports a wrong key", func() bool { return eve.status().Hearing == schema.HearingWrongKey })
	f.eventually("bob counts eve's announcements", func() bool { return bob.status().Counters["announcements_dropped"] > 0 })
	if status := eve.status(); len(status.Neighbours) > 0 || status.Counters["frames_foreign"] > 0 {
		t.Errorf("eve is sent frames: %+v", status)
	}

	f.run(f.path("cairn"), "revoke", "ada", "di", "--incident", f.path("flood"), "--out", f.path("lost"))
	bob.cairn("import", f.path("lost"))
	await := func(devices ...*device) {
		for _, d := range devices {
			f.eventually(d.name+" has the revocation", func() bool { return len(d.status().Revoked) == 2 })
		}
	}
	await(cy, ada, di)
	cy.saves("note", "ada is lost")
	// The two that are revoked stay on. They must not take the places of guests, by which the revocation travels.
	f.eventually("they are given up", func() bool { return len(bob.status().Neighbours) == 1 && len(cy.status().Neighbours) == 1 })
	f.route([]string{"ada", "bob", "cy", "di", "eve", "away"})
	await(away)
	away.reads("cy/note", "ada is lost")
	if status, _ := ada.call("GET", "/v1/items/cy/note?min=0", ""); status == http.StatusOK {
		t.Error("the revoked device reads on")
	}
}

func TestASeedJoinsAMeshThatPassesNoMulticast(t *testing.T) {
	t.Parallel()
	f := newField(t)
	f.feed("table bridge air {\nchain carry {\ntype filter hook forward priority 0\nip daddr 224.0.0.0/4 drop\n}\n}\n", "ip", "netns", "exec", f.air, "nft", "-f", "-")
	ada, bob := f.addToMesh("ada", "flood", 1), f.addToMesh("bob", "flood", 2)
	f.eventually("status asks for a seed", bob.blamesInterface("give --seed"))
	cy := f.addToMesh("cy", "flood", 3, "--seed", "10.9.0.1,10.9.0.2")
	ada.saves("hazard", "gas")
	bob.reads("ada/hazard", "gas")

	ada.link("delete", "dev", "radio0")
	f.eventually("status blames the adapter", ada.blamesInterface("is gone"))
	ada.plugIn()
	ada.run("ip", "-n", ada.namespace, "address", "add", "10.9.0.1/24", "dev", "radio0")
	ada.saves("hazard", "no gas")
	cy.reads("ada/hazard", "no gas")
}

func TestTheRateOfASlowMeshIsFoundAndBlamed(t *testing.T) {
	t.Parallel()
	f := newField(t, "tc")
	f.route([]string{"ada", "bob"})
	ada, bob := f.addToMesh("ada", "flood", 1), f.addToMesh("bob", "flood", 2)
	// The queue lies beyond ada's interface. It holds ten seconds, so a sender that did not heed it would lose nothing, and delay everybody.
	f.run("tc", "-n", f.air, "qdisc", "add", "dev", "bob", "root", "tbf", "rate", "400kbit", "burst", "2000", "latency", "10s")
	body := randomBody(250_000)
	ada.saves("map", body)
	f.eventually("status blames the network", ada.blamesInterface("too slow"))
	if rate := ada.status().BitsPerSecond; rate < 200_000 || rate > 600_000 {
		t.Errorf("the rate is %d", rate)
	}
	bob.reads("ada/map", body)
}

func TestCrewsThatHadTheSameIPv4AddressesConverge(t *testing.T) {
	t.Parallel()
	f := newField(t)
	west, east := []string{"ada", "bob", "cyd"}, []string{"dee", "eli", "fay"}
	f.route(west, east)
	var devices []*device
	for i, name := range slices.Concat(west, east) {
		d := f.enroll(name, "flood")
		d.radio = []string{"--mesh", "radio0"}
		d.run("ip", "-n", d.namespace, "address", "add", fmt.Sprintf("10.9.0.%d/24", 1+i%len(west)), "dev", "radio0")
		d.startNode()
		devices = append(devices, d)
	}
	ada, dee := devices[0], devices[len(west)]
	ada.saves("hazard", "gas")
	dee.saves("hazard", "water")

	f.route(slices.Concat(west, east))
	met := time.Now()
	for _, d := range devices {
		d.reads("ada/hazard", "gas")
		d.reads("dee/hazard", "water")
	}
	if took := time.Since(met); took > time.Minute {
		t.Errorf("the crews converged after %v", took)
	}
}

func TestAMeshThatSilentlyDropsLongPacketsCarriesPhotos(t *testing.T) {
	t.Parallel()
	f := newField(t)
	f.route([]string{"ada", "bob"})
	f.feed("table bridge tunnel {\nchain carry {\ntype filter hook forward priority -1\nmeta length > 1280 drop\n}\n}\n", "ip", "netns", "exec", f.air, "nft", "-f", "-")
	ada, bob := f.addToMesh("ada", "flood", 0), f.addToMesh("bob", "flood", 0)
	ada.saves("hazard", "gas")
	body := randomBody(100_000)
	if status, answer := ada.call("PUT", "/v1/items/me/photo?wait=20s", body); status != http.StatusCreated {
		t.Fatalf("ada writes a photo: %d %s", status, answer)
	}
	bob.reads("ada/photo", body)
}
