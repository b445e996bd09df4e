package fieldtest

import (
	"errors"
	"testing"

	"example.com/cairn/internal/disk"
)

func TestACardThatIsMountedAgainNeedsNoRestart(t *testing.T) {
	t.Parallel()
	ada, bob := pair(t, func(d *device) { // a node has mounts of its own, which follow only those that are shared
		d.run("mount", "--bind", "--make-shared", d.path(""), d.path(""))
		d.Cleanup(func() { d.run("umount", "--lazy", d.path("")) })
		ext4Card(d)
	}, "mkfs.ext4", "fsfreeze")
	ada.saves("held", "before")
	again := ada.path("ada-again.img") // it comes back as another block device
	ada.run("fsfreeze", "--freeze", ada.dataFolder())
	ada.run("cp", ada.path("ada.img"), again)
	ada.run("fsfreeze", "--unfreeze", ada.dataFolder())
	ada.run("umount", "--lazy", ada.dataFolder())
	ada.cannotSave("lost", "on the bare mount point")
	ada.eventually("status names the loss", func() bool { return ada.blames("The data folder is gone") })
	ada.run("mount", "-o", "loop", again, ada.dataFolder())

	ada.saves("note", "after")
	bob.saves("backed", "by ada")
	ada.reads("ada/held", "before")
	if _, err := disk.Open(ada.dataFolder()); !errors.Is(err, disk.ErrLocked) {
		t.Errorf("a second process opens the folder: %v", err)
	}
}
