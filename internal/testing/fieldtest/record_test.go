package fieldtest

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/cairn/client"
	"example.com/cairn/internal/testing/noise"
)

// catalog returns the owner's items, by name.
func (d *device) catalog(owner string) map[string]client.Item {
	items := map[string]client.Item{}
	for page, err := range d.goClient().List(d.Context(), client.Query{Filter: client.Filter{Owner: owner}}) {
		d.check(err)
		for _, it := range page.Items {
			items[it.Name] = it
		}
	}
	return items
}

// exitOf runs a client command that may fail.
func (d *device) exitOf(args ...string) (code int, said string) {
	cmd := exec.Command("ip", append([]string{"netns", "exec", d.namespace, "env", "XDG_STATE_HOME=" + d.path(d.name+".state"), d.path("cairn")}, args...)...)
	output, _ := cmd.CombinedOutput() // the code tells
	return cmd.ProcessState.ExitCode(), string(output)
}

// forEach makes a request for each name, several at once.
func (d *device) forEach(names []string, request func(c *client.Client, name string) (client.Written, error)) {
	d.Helper()
	var requests errgroup.Group
	requests.SetLimit(16)
	c := d.goClient()
	for _, name := range names {
		requests.Go(func() error { _, err := request(c, name); return err })
	}
	d.check(requests.Wait())
}

func (d *device) unpacks(export, folder string) string {
	return d.run(d.path("cairn"), "unpack", d.path(export), "--out", d.path(folder), "--incident", d.path("flood"))
}

// spareFor revokes devices that are lost, and starts a spare for the first.
func (d *device) spareFor(lost ...string) *device {
	d.run(append([]string{d.path("cairn"), "revoke", "--incident", d.path("flood"), "--out", d.path("lost")}, lost...)...)
	d.cairn("import", d.path("lost"))
	spare := d.enroll("spare", "flood")
	spare.name = lost[0]
	d.check(os.Remove(d.path("spare.id")))
	d.run(d.path("cairn"), "enroll", lost[0], "--replace", "--incident", d.path("flood"), "--out", d.path("spare.id"))
	spare.node = spare.start(d.path("cairn"), "node", "--identity", d.path("spare.id"), "--data", d.path("spare.data"), "--interface", "radio0")
	d.eventually("the spare is level", func() bool {
		status := spare.status()
		return status.Level && !status.Behind && status.Storage.Items > 0
	})
	return spare
}

// keptAsItWas fails the test unless a restored item is the one that was listed so long ago.
func keptAsItWas(t *testing.T, was, is client.Item, since time.Duration) {
	t.Helper()
	first := is.Version
	if is.SameAs != nil {
		first = is.SameAs.Version
	}
	slip := time.Duration(is.AgeMs-was.AgeMs)*time.Millisecond - since
	if first != was.Version || slip.Abs() > 2*time.Second || is.Displaced ||
		fmt.Sprint(is.Type, is.Urgent, is.Place, is.Extent) != fmt.Sprint(was.Type, was.Urgent, was.Place, was.Extent) {
		t.Fatalf("%+v is %+v after %v", was, is, since)
	}
}

var hazard = client.WriteOptions{
	Type: "text/plain", Urgent: true, Place: &client.Place{Lat: 53.54, Lon: 9.98}, Extent: &client.Extent{South: 53.5, West: 9.9, North: 53.6, East: 10}, Wait: time.Minute,
}

func TestRestoredItemsAreAsTheyWereAndThousandsTakeSeconds(t *testing.T) {
	t.Parallel()
	f := newField(t)
	f.connect(0, [2]string{"ada", "bob"}, [2]string{"spare", "bob"})
	ada, bob := f.addDevice("ada", "flood"), f.addDevice("bob", "flood")
	ada.saves("edited", "first")
	gone := append(numbered("victims/", 2000), "hazard")
	ada.forEach(append([]string{"stays"}, gone...), func(c *client.Client, name string) (client.Written, error) {
		if strings.HasPrefix(name, "victims/") {
			return c.Put(t.Context(), name, []byte(name), client.WriteOptions{Wait: time.Minute})
		}
		return c.Put(t.Context(), name, []byte(name), hazard)
	})
	before, listedAt := ada.catalog("ada"), time.Now()
	bob.cairn("export", f.path("shift.cairn"))
	ada.unpacks("shift.cairn", "shift")
	ada.saves("edited", "second")
	ada.forEach(gone, func(c *client.Client, name string) (client.Written, error) { // as a thief might
		return c.Delete(t.Context(), name, client.WriteOptions{Wait: time.Minute})
	})
	ada.killNode()
	spare := bob.spareFor("ada")
	spare.reads("ada/stays", "stays")
	spare.reads("ada/edited", "second")

	began := time.Now()
	code, said := spare.exitOf("restore", f.path("shift"))
	t.Logf("%d items took %v", len(gone), time.Since(began))
	if _, said, _ = strings.Cut(said, "2003 items: "); code != 0 || time.Since(began) > time.Minute || !strings.Contains(said, "2001 saved, 1 unchanged") || !strings.Contains(said, "edited") {
		t.Errorf("exit %d after %v: %s", code, time.Since(began), said)
	}
	after, since := bob.catalog("ada"), time.Since(listedAt)
	for _, name := range append(gone, "stays") {
		keptAsItWas(t, before[name], after[name], since)
	}
	bob.reads("ada/hazard", "hazard")
	bob.reads("ada/edited", "second")
	if after["stays"].Version != before["stays"].Version {
		t.Error("an unchanged item was saved again")
	}
	if said := spare.cairn("restore", f.path("shift"), "--vouch"); !strings.Contains(said, "1 saved, 2001 unchanged") {
		t.Errorf("vouching for the one that is flagged: %s", said)
	}
	vouched := bob.catalog("ada")["stays"]
	if keptAsItWas(t, before["stays"], vouched, time.Since(listedAt)); vouched.Revoked {
		t.Error("it is still flagged")
	}
}

func TestItemsAreRestoredAfterTheLossOfOwnerAndBackup(t *testing.T) {
	t.Parallel()
	f := newField(t)
	f.connect(0, [2]string{"ada", "bob"})
	ada, bob := f.addDevice("ada", "flood"), f.addDevice("bob", "flood")
	ada.saves("edited", "first")
	lost := numbered("victims/", 2000)
	ada.forEach(lost, func(c *client.Client, name string) (client.Written, error) {
		return c.Put(t.Context(), name, []byte(name), client.WriteOptions{Place: hazard.Place, Extent: hazard.Extent, Wait: time.Minute})
	})
	ada.cairn("export", f.path("shift.cairn"))
	ada.unpacks("shift.cairn", "shift")
	ada.saves("edited", string(noise.Bytes(30_000))) // beyond the budget of cy, which could otherwise be the one to keep it
	before, listedAt := ada.catalog("ada"), time.Now()
	ada.killNode()
	cy := f.enroll("cy", "flood")
	cy.node = cy.start(append(cy.nodeCommand(), "--copy-budget", "20KB")...) // it hears little but the news
	f.connect(0, [2]string{"bob", "cy"})
	f.eventually("cy has the news", func() bool { return cy.status().Storage.Items == len(before) })
	bob.killNode()
	passedOn := time.After(16 * time.Second) // for 15 s, cy can still pass on from memory what it had no room for
	di := f.addDevice("di", "flood")
	f.connect(0, [2]string{"spare", "cy"}, [2]string{"spare", "di"}, [2]string{"cy", "di"})
	spare := cy.spareFor("ada", "bob")
	f.eventually("all have the news", func() bool {
		return spare.status().Storage.Items == len(before) && di.status().Storage.Items == len(before)
	})

	<-passedOn
	survivors := map[string]bool{} // even cy's budget has room for a few notes
	for _, d := range []*device{cy, di, spare} {
		for name, it := range d.catalog("ada") {
			if it.Held {
				survivors[name] = true
			}
		}
	}
	began := time.Now()
	code, said := spare.exitOf("restore", f.path("shift"))
	t.Logf("%d items, of which %d had survived, took %v", len(lost), len(survivors), time.Since(began))
	for _, name := range lost {
		if !survivors[name] && !strings.Contains(said, "Saved ada/"+name+" on two devices") {
			t.Errorf("%s was lost, and is not reported as saved", name)
		}
	}
	var saved, unchanged int
	_, said, _ = strings.Cut(said, "2001 items: ")
	_, _ = fmt.Sscanf(said, "%d saved, %d unchanged", &saved, &unchanged) // else their sum is wrong
	if code != 3 || time.Since(began) > time.Minute || saved+unchanged != len(lost) || unchanged > len(survivors) || !strings.Contains(said, "out of reach: edited") {
		t.Fatalf("exit %d after %v: %s", code, time.Since(began), said)
	}
	spare.cairn("restore", f.path("shift"), "--overwrite", "--wait", "10s")
	spare.killNode() // so what is read below was on a second device
	after, since := di.catalog("ada"), time.Since(listedAt)
	for _, name := range lost {
		if keptAsItWas(t, before[name], after[name], since); !after[name].Held {
			t.Fatalf("%s has no second holder", name)
		}
	}
	di.reads("ada/"+lost[0], lost[0])
	di.reads("ada/edited", "first")
}

func TestRestoreRefusesAHugeIndexInLittleMemory(t *testing.T) {
	t.Parallel()
	f := newField(t, "prlimit")
	ada := f.addDevice("ada", "flood")
	var many bytes.Buffer
	for n := range 600_000 {
		fmt.Fprintf(&many, `{"owner":"ada","name":"%d"},`, n)
	}
	for cause, start := range map[string]string{"damaged": `[{"name": "`, "more than any device can hold": "[" + many.String()} {
		folder := t.TempDir()
		f.check(os.WriteFile(folder+"/index.json", []byte(start), 0o600))
		f.check(os.Truncate(folder+"/index.json", 8<<30))
		cmd := exec.Command("ip", "netns", "exec", ada.namespace, "prlimit", "--data=500000000", f.path("cairn"), "restore", folder)
		if said, _ := cmd.CombinedOutput(); cmd.ProcessState.ExitCode() != 2 || !bytes.Contains(said, []byte(cause)) {
			t.Errorf("want %q, got %v: %.300s", cause, cmd.ProcessState, said)
		}
	}
}

func TestAnExportStillMissesAnAbsentCrewAfterARestart(t *testing.T) {
	t.Parallel()
	f := newField(t)
	f.connect(0, [2]string{"van", "out"})
	van, out := f.addDevice("van", "flood"), f.addDevice("out", "flood")
	f.enroll("unseen", "flood")
	f.eventually("the van knows the crew", func() bool { return strings.Contains(fmt.Sprint(van.status().Devices), out.name) })
	f.connect(0, [2]string{"van", "base"})
	time.Sleep(5 * time.Second) // as the crew walks off
	van.killNode()
	van.startNode()
	f.addDevice("base", "flood").saves("plan", "south first") // only now, or it would remind the van
	van.reads("base/plan", "south first")

	const want = "no news for a while: out ("
	if said := van.cairn("export", f.path("shift.cairn")); !strings.Contains(said, want) || strings.Contains(said, "base") {
		t.Errorf("export says: %s", said)
	}
	said := van.unpacks("shift.cairn", "shift")
	if noted, _ := os.ReadFile(f.path("shift/lacks.txt")); !strings.Contains(said, want) || !strings.Contains(said, "never heard of: unseen.") || !bytes.Contains(noted, []byte(want)) {
		t.Errorf("unpack says: %s\nand notes: %s", said, noted)
	}
	if code, said := van.exitOf("export", f.path("none.cairn"), "--owner", "otu"); code != 3 {
		t.Errorf("an export of a mistyped owner: exit %d: %s", code, said)
	}
}
