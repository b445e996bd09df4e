package fieldtest

import (
	"errors"
	"testing"

	"example.com/cairn/internal/storage/disk"
)

func TestACardThatIsMountedAgainNeedsNoRestart(t *testing.T) {
	t.Parallel()
	mountAgain(t, func(*device, string) {})
}

// Bug 1420. FAT, F2FS and XFS get another ID by coming back as another block device.
func TestACardThatComesBackWithAnotherIDNeedsNoRestart(t *testing.T) {
	t.Parallel()
	mountAgain(t, func(ada *device, image string) {
		ada.run("sh", "-c", `e2fsck -fp "$0"; tune2fs -f -U random "$0"`, image)
	})
}

// Bug 1421.
func TestALogGoesOnGrowingOnACardThatAnotherProgramHasFilled(t *testing.T) {
	t.Parallel()
	ada, _ := pair(t, ext4Card, "mkfs.ext4")
	folder, err := disk.Open(ada.dataFolder() + "/other")
	if err != nil {
		t.Fatal(err)
	}
	defer folder.Close()
	if err := errors.Join(folder.WriteFile("log", nil), folder.Append("log", []byte("first"))); err != nil {
		t.Fatal(err)
	}
	ada.run("sh", "-c", `for n in 1 2 3; do dd if=/dev/zero bs=1k >> "$0"; sync "$0"; done; true`, ada.dataFolder()+"/other/filler")
	if err := errors.Join(folder.Append("log", make([]byte, 100_000)), folder.Sync("log")); err != nil {
		t.Error(err)
	}
}

func mountAgain(t *testing.T, meanwhile func(ada *device, image string)) {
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
	meanwhile(ada, again)
	ada.run("mount", "-o", "loop", again, ada.dataFolder())

	ada.saves("note", "after")
	bob.saves("backed", "by ada")
	ada.reads("ada/held", "before")
	if _, err := disk.Open(ada.dataFolder()); !errors.Is(err, disk.ErrLocked) {
		t.Errorf("a second process opens the folder: %v", err)
	}
}

// Bug 1420.
func TestACopyUnderTheMountPointIsNotTakenForTheCard(t *testing.T) {
	t.Parallel()
	ada, _ := pair(t, func(*device) {}, "mkfs.ext4")
	at, image := ada.path("moved"), ada.path("moved.img")
	ada.run("sh", "-c", `mkdir "$0" && echo label > "$0/format" && mkfs.ext4 -q -d "$0" "$1" 16M && mount -o loop "$1" "$0"`, at, image)
	folder, err := disk.Open(at)
	if ada.run("umount", "--lazy", at); err != nil {
		t.Fatal(err)
	}
	defer folder.Close()
	if folder.WriteFile("body", nil) == nil {
		t.Error("the copy has been written to")
	}
}
