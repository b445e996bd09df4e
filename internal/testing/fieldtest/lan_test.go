package fieldtest

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"example.com/cairn/internal/device/api/schema"
)

// campLAN is a second bridge, beside the air.
type campLAN struct {
	*field
	namespace string
}

func (f *field) addLAN() campLAN {
	c := campLAN{f, f.namespace()}
	f.run("ip", "-n", c.namespace, "link", "add", "name", "lan", "up", "type", "bridge")
	return c
}

// plug gives a device a new interface: on IPv4 alone, or with host 0 on link-local IPv6 alone.
func (c campLAN) plug(d *device, host int) {
	c.run("ip", "-n", c.namespace, "link", "add", "name", d.name, "up", "master", "lan", "type", "veth", "peer", "name", "lan0", "netns", d.namespace)
	if host != 0 {
		c.run("ip", "netns", "exec", d.namespace, "sh", "-c", "echo 1 >/proc/sys/net/ipv6/conf/lan0/disable_ipv6")
		c.run("ip", "-n", d.namespace, "address", "add", fmt.Sprintf("10.8.0.%d/24", host), "dev", "lan0")
	}
	d.link("set", "dev", "lan0", "up")
}

// addWired starts a device with no radio.
func (c campLAN) addWired(name, incident string, host int, flags ...string) *device {
	d := c.enroll(name, incident)
	d.radio = append([]string{"--lan", "lan0"}, flags...)
	c.plug(d, host)
	d.startNode()
	return d
}

func (d *device) awaitLAN(what string, holds func(schema.LAN) bool) {
	d.Helper()
	d.eventually(d.name+" "+what, func() bool {
		lan := d.status().LAN
		return lan != nil && holds(*lan)
	})
}

func (d *device) awaitBase(base *device) {
	d.Helper()
	d.awaitLAN("is linked to "+base.name, func(l schema.LAN) bool { return l.Base == base.name })
	d.eventually(d.name+" has no other link", func() bool { return len(d.status().Links) == 1 })
}

func (d *device) awaitLANProblem(words string) {
	d.Helper()
	d.awaitLAN("says "+words, func(l schema.LAN) bool { return strings.Contains(l.Problem, words) })
}

func TestACrewHandsOverAndIsStockedAtCamp(t *testing.T) {
	t.Parallel()
	f := newField(t)
	f.route([]string{"ada", "bob"})
	camp := f.addLAN()
	base, office := camp.addWired("base", "flood", 1, "--copy-budget", "10GB"), camp.addWired("office", "flood", 2)
	office.awaitBase(base)
	const maps = 100
	body := randomBody(100_000)
	for n := range maps {
		office.saves(fmt.Sprint("maps/", n), body)
	}
	office.crash()

	crew := []*device{f.enroll("ada", "flood"), f.enroll("bob", "flood")}
	for _, d := range crew {
		d.radio = append(d.radio, "--lan", "lan0", "--link-rate", "9600", "--link-listen", "127.0.0.1:7441") // which is not the LAN's rate
		d.startNode()
		d.awaitLANProblem("no such interface")
	}
	ada, bob := crew[0], crew[1]
	ada.saves("photo", body)
	for n, d := range crew { // so bob has a holder beside him
		camp.plug(d, 10+n)
		d.awaitBase(base)
		d.eventually(d.name+" is stocked", func() bool { return d.status().Storage.Copies >= maps })
		d.reads("office/maps/7", body)
	}
	base.reads("ada/photo", body)
	base.awaitLAN("serves the crew", func(l schema.LAN) bool { return l.IsBase && l.Serves >= 2 })
	if aired := ada.status().Counters["sent_whole_bytes"] + bob.status().Counters["sent_whole_bytes"]; aired > maps*100_000/10 {
		t.Errorf("%d bytes of bodies went by radio", aired)
	}

	// Its address is now another, and its disk empty.
	base.crash()
	f.check(os.RemoveAll(f.path("base.data")))
	base.link("delete", "lan0")
	camp.plug(base, 3)
	base.startNode()
	base.eventually("the base has everything again", func() bool { return base.status().Storage.Copies > maps })

	ada.link("delete", "lan0")
	ada.eventually("ada has no link", func() bool { return len(ada.status().Links) == 0 })
	if risks := ada.status().Risks; slices.ContainsFunc(risks, func(r string) bool { return strings.Contains(r, "link") || strings.Contains(r, "lan0") }) {
		t.Errorf("being away from camp is a risk: %q", risks)
	}
}

func TestALANAdmitsNoStrangerAndOutlivesItsBase(t *testing.T) {
	t.Parallel()
	f := newField(t)
	camp := f.addLAN()
	eve := camp.addWired("eve", "drill", 0, "--copy-budget", "900GB")
	ada := f.enroll("ada", "flood")
	ada.radio = append(ada.radio, "--lan", "lan0")
	camp.plug(ada, 0)
	ada.startNode()
	ada.awaitLANProblem("none is of this incident")
	if ada.status().Counters["announcements_dropped"] == 0 {
		t.Error("they are not counted")
	}

	spare := camp.addWired("spare", "flood", 0, "--link-listen", ":9000")
	ada.awaitBase(spare)
	ada.saves("hazard", "gas")
	base := camp.addWired("base", "flood", 0, "--copy-budget", "10GB")
	ada.awaitBase(base)
	spare.awaitBase(base)
	base.reads("ada/hazard", "gas")

	f.run(f.path("cairn"), "revoke", "base", "--incident", f.path("flood"), "--out", f.path("lost"))
	ada.cairn("import", f.path("lost"))
	ada.awaitBase(spare)
	ada.saves("hazard", "no gas")
	if status := eve.status(); len(status.Links) > 0 || status.Counters["link_strangers"] > 0 {
		t.Errorf("eve has been dialled: %+v", status)
	}
}

func TestARevokedBaseDoesNotKeepTheCamp(t *testing.T) { // bug 3120
	t.Parallel()
	f := newField(t)
	camp := f.addLAN()
	lost, sound := camp.addWired("lost", "flood", 1, "--copy-budget", "20GB"), camp.addWired("sound", "flood", 2, "--copy-budget", "10GB")
	ada := f.enroll("ada", "flood")
	ada.radio = append(ada.radio, "--lan", "lan0")
	camp.plug(ada, 3)
	ada.startNode()
	ada.awaitBase(lost)
	f.run(f.path("cairn"), "revoke", "lost", "--incident", f.path("flood"), "--out", f.path("list"))
	sound.cairn("import", f.path("list"))
	ada.awaitBase(sound)
}

func TestAWipedBaseStillRefusesARevokedDevice(t *testing.T) { // bugs 1320, 1403
	t.Parallel()
	f := newField(t)
	camp := f.addLAN()
	base := camp.addWired("base", "flood", 1, "--copy-budget", "10GB")
	lost := camp.addWired("lost", "flood", 2)
	lost.awaitBase(base)
	lost.crash()
	f.run(f.path("cairn"), "revoke", "lost", "--incident", f.path("flood"), "--out", f.path("list"))
	base.cairn("import", f.path("list"))
	base.eventually("the list is beside the identity", func() bool {
		kept, _ := filepath.Glob(f.path("base.id.revoked/*[0-9a-f]"))
		return len(kept) > 0
	})
	base.crash()
	f.check(os.RemoveAll(f.path("base.data")))
	base.startNode()
	lost.startNode()
	lost.awaitLANProblem("hung up at once")
}

func TestTwinBasesFindEachOther(t *testing.T) { // bug 3123
	t.Parallel()
	f := newField(t)
	camp := f.addLAN()
	base, twin := camp.addWired("base", "flood", 1), f.enroll("twin", "flood")
	camp.plug(twin, 2)
	twin.name = base.name
	twin.node = twin.start(f.path("cairn"), "node", "--identity", f.path("base.id"), "--data", f.path("twin.data"), "--lan", "lan0")
	for _, d := range []*device{base, twin} {
		d.eventually(d.name+" reports its twin", func() bool { return strings.Contains(fmt.Sprint(d.status().Risks), "has this one's name") })
	}
}

func TestABaseIsDialledOnTheLANsInterface(t *testing.T) { // bug 3127
	t.Parallel()
	f := newField(t)
	camp := f.addLAN()
	base, ada := camp.addWired("base", "flood", 1, "--copy-budget", "10GB"), f.enroll("ada", "flood")
	ada.joinAnotherNetworkLikeTheLAN()
	ada.radio = []string{"--lan", "lan0"}
	camp.plug(ada, 2)
	ada.startNode()
	ada.awaitBase(base)
}

func TestABaseAnswersOnTheLANsInterface(t *testing.T) { // bug 3127
	t.Parallel()
	f := newField(t)
	camp := f.addLAN()
	base := f.enroll("base", "flood")
	base.joinAnotherNetworkLikeTheLAN()
	base.radio = []string{"--lan", "lan0", "--copy-budget", "10GB"}
	camp.plug(base, 1)
	base.startNode()
	ada := camp.addWired("ada", "flood", 2)
	ada.awaitBase(base)
	base.link("delete", "lan0")
	camp.plug(base, 3)
	camp.addWired("bob", "flood", 4).awaitBase(base)
}

func TestTheSpareTakesOverFromAFullBase(t *testing.T) { // bug 3130
	t.Parallel()
	f := newField(t)
	camp := f.addLAN()
	full, spare := camp.addWired("full", "flood", 1, "--copy-budget", "20GB"), camp.addWired("spare", "flood", 2, "--copy-budget", "10GB")
	ada := camp.addWired("ada", "flood", 3)
	ada.awaitBase(full)
	f.check(unix.Prlimit(full.node.Process.Pid, unix.RLIMIT_FSIZE, &unix.Rlimit{}, nil)) // no file can grow
	f.check(os.WriteFile(f.path("note"), []byte("gas"), 0o600))
	ada.cairn("put", "hazard", f.path("note"), "--queue", "--wait", "0")
	ada.awaitLAN("is linked to the spare", func(l schema.LAN) bool { return l.Base == spare.name })
	spare.reads("ada/hazard", "gas")
}

func TestTwoBasesLinkBesideALargerComputer(t *testing.T) { // bug 3253
	t.Parallel()
	camp := newField(t).addLAN()
	camp.addWired("office", "flood", 1, "--copy-budget", "30GB")
	camp.addWired("one@all", "flood", 2, "--copy-budget", "20GB")
	two := camp.addWired("two@all", "flood", 3, "--copy-budget", "10GB")
	two.eventually("it is linked to both", func() bool {
		links := two.status().Links
		return len(links) == 2 && links[0].Up && links[1].Up
	})
}

func TestAMeshAndALANWorkOn32BitARM(t *testing.T) { // bug 3421
	t.Parallel()
	f := newField(t, "qemu-arm-static")
	f.run("env", "CGO_ENABLED=0", "GOARCH=arm", "go", "build", "-o", f.path("cairn-arm"), "example.com/cairn/cmd/cairn")
	camp := f.addLAN()
	bob := camp.addWired("bob", "flood", 1, "--mesh", "lan0")
	base := camp.addWired("base", "flood", 2, "--copy-budget", "10GB")
	ada := f.enroll("ada", "flood")
	ada.radio = []string{"--mesh", "lan0", "--lan", "lan0"}
	camp.plug(ada, 3)
	ada.node = ada.start(append([]string{"qemu-arm-static", f.path("cairn-arm")}, ada.nodeCommand()[1:]...)...)
	ada.awaitBase(base)
	ada.eventually("ada has a neighbour", func() bool { return len(ada.status().Neighbours) == 1 })
	ada.saves("hazard", "gas")
	bob.reads("ada/hazard", "gas")
}

func (d *device) joinAnotherNetworkLikeTheLAN() {
	d.link("add", "name", "other", "up", "type", "veth", "peer", "name", "beyond")
	d.link("set", "dev", "beyond", "up")
	d.run("ip", "-n", d.namespace, "address", "add", "10.8.0.200/24", "dev", "other")
}
