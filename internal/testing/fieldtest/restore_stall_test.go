package fieldtest

import (
	"os"
	"path/filepath"
	"testing"
)

func TestARestoreOntoAStalledCardIsNotCalledSaved(t *testing.T) {
	t.Parallel()
	ada, bob := pair(t, ext4Card, "mkfs.ext4", "fsfreeze")
	ada.saves("victims", "two people")
	ada.cairn("export", ada.path("shift.cairn"))
	ada.cairn("unpack", ada.path("shift.cairn"), "--out", ada.path("shift"))
	for _, d := range []*device{ada, bob} {
		d.killNode()
		files, err := filepath.Glob(filepath.Join(d.dataFolder(), "*"))
		d.check(err)
		for _, file := range files {
			d.check(os.RemoveAll(file))
		}
	}
	ada.startNode()
	bob.startNode()
	ada.saves("other", "so that the two have met")

	ada.run("fsfreeze", "--freeze", ada.dataFolder())
	defer ada.run("fsfreeze", "--unfreeze", ada.dataFolder())
	ada.expectSaid(ada.exitsWith(4, "restore", ada.path("shift")), "victims")
}
