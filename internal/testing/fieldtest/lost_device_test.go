package fieldtest

import (
	"net/http"
	"os"
	"strings"
	"testing"

	"example.com/cairn/internal/device/api/schema"
)

// cairn runs a client command on the device.
func (d *device) cairn(args ...string) string {
	d.Helper()
	return d.run(append([]string{"ip", "netns", "exec", d.namespace, "env", "XDG_STATE_HOME=" + d.path(d.name+".state"), d.path("cairn")}, args...)...)
}

func (d *device) awaitRevocation() {
	d.Helper()
	d.eventually(d.name+" has the revocation", func() bool {
		revoked := d.status().Revoked
		return len(revoked) == 1 && revoked[0] == schema.Revoked{Device: "ada", Generation: 1}
	})
}

func TestALostDeviceIsRevokedReplacedAndRestored(t *testing.T) {
	t.Parallel()
	f := newField(t)
	chain := [][2]string{{"ada", "bob"}, {"bob", "cy"}, {"cy", "di"}, {"spare", "bob"}}
	f.connect(5, chain...)
	ada, bob, cy, di, away := f.addDevice("ada", "flood"), f.addDevice("bob", "flood"), f.addDevice("cy", "flood"), f.addDevice("di", "flood"), f.addDevice("away", "flood")
	ada.saves("victims", "two under the stairs")
	ada.saves("hazard", "gas leak")
	bob.cairn("export", f.path("shift.cairn"))
	ada.cairn("rm", "victims", "--wait", "1m") // by now a thief has it

	f.run(f.path("cairn"), "revoke", "ada", "--incident", f.path("flood"), "--out", f.path("lost"))
	di.cairn("import", f.path("lost"))
	for _, d := range []*device{cy, bob, ada} {
		d.awaitRevocation()
	}
	if status, answer := ada.call("DELETE", "/v1/items/me/hazard", ""); status != http.StatusServiceUnavailable || !strings.Contains(answer, "revoked") {
		t.Errorf("the thief's deletion: %d %s", status, answer)
	}
	f.eventually("cy has a backup in the lost disk's place", func() bool { return cy.status().Storage.Backups > 0 })
	di.reads("ada/hazard", "gas leak")
	if said := di.cairn("get", "ada/hazard") + di.cairn("ls"); strings.Count(said, "REVOKED") != 2 {
		t.Errorf("its item is shown as:\n%s", said)
	}

	f.connect(5, append(chain, [2]string{"di", "away"})...)
	away.awaitRevocation()
	away.reads("ada/hazard", "gas leak")

	spare := f.enroll("spare", "flood")
	spare.name = "ada"
	f.check(os.Remove(f.path("spare.id")))
	f.run(f.path("cairn"), "enroll", "ada", "--replace", "--incident", f.path("flood"), "--out", f.path("spare.id"))
	spare.node = spare.start(f.path("cairn"), "node", "--identity", f.path("spare.id"), "--data", f.path("spare.data"), "--interface", "radio0")
	spare.reads("ada/hazard", "gas leak")
	f.run(f.path("cairn"), "unpack", f.path("shift.cairn"), "--out", f.path("shift"), "--incident", f.path("flood"))
	spare.cairn("restore", f.path("shift"), "--wait", "1m")
	away.reads("ada/victims", "two under the stairs")
	if said := away.cairn("get", "ada/victims"); strings.Contains(said, "REVOKED") {
		t.Errorf("the replacement's version is shown as:\n%s", said)
	}
}
