package fieldtest

import (
	"net/http"
	"os"
	"testing"
)

// The finder of a device deletes one item, edits another, and adds a third, out of everybody's reach. Then the device turns up.
func TestAFoundDevicesExportBringsNothingBackUnsaid(t *testing.T) {
	t.Parallel()
	f := newField(t)
	f.connect(0, [2]string{"ada", "bob"})
	ada, bob, fence := f.addDevice("ada", "flood"), f.addDevice("bob", "flood"), f.addDevice("fence", "flood")
	ada.saves("hazard", "gas leak")
	ada.saves("mistake", "wrong street")
	ada.cairn("export", f.path("early.cairn"))
	ada.cairn("rm", "mistake", "--wait", "1m")
	bob.reads("ada/hazard", "gas leak")
	f.eventually("bob has the deletion", func() bool { return len(bob.catalog("ada")) == 1 })

	f.connect(0, [2]string{"ada", "fence"}, [2]string{"spare", "bob"})
	ada.saves("hazard", "all clear")
	ada.saves("planted", "nobody here")
	ada.cairn("export", f.path("found.cairn"))
	ada.killNode()
	fence.killNode()
	spare := bob.spareFor("ada", "fence")

	for _, export := range []string{"early.cairn", "found.cairn"} {
		file, err := os.ReadFile(f.path(export))
		f.check(err)
		if status, answer := spare.call("POST", "/v1/restore", string(file)); status != http.StatusOK {
			t.Errorf("%s: %d %s", export, status, answer)
		}
	}
	spare.reads("ada/hazard", "gas leak")
	if items := spare.catalog("ada"); len(items) != 1 || !items["hazard"].Revoked {
		t.Errorf("the signed versions leave %+v", items)
	}

	spare.unpacks("found.cairn", "found")
	spare.expectSaid(spare.cairn("restore", f.path("found"), "--wait", "1m"), "no longer flagged: 1 item, planted", "1 left", "--overwrite writes over: hazard")
	bob.reads("ada/hazard", "gas leak")
}
