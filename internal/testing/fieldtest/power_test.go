package fieldtest

import (
	"os"
	"testing"

	"golang.org/x/sys/unix"
)

func TestADataFolderInMemoryIsARisk(t *testing.T) {
	t.Parallel()
	const (
		ram     = "mount -t tmpfs none under; "
		card    = "mkfs.ext4 -q card.img 32M; mount -o loop card.img under; "
		overlay = `mkdir under/u under/w; mount -t overlay none -o lowerdir=$PWD/image,upperdir=$PWD/under/u,workdir=$PWD/under/w "$0"; `
	)
	f := newField(t, "unshare", "mkfs.ext4")
	cardsInMemory := f.run("stat", "-f", "-c", "%T", f.dir) == "tmpfs\n"
	for name, c := range map[string]struct {
		mounts string
		want   bool
	}{
		"tmpfs":           {`mount -t tmpfs none "$0"; `, true},
		"ramfs":           {`mount -t ramfs none "$0"; `, true},
		"overlay":         {ram + overlay, true},
		"hidden-overlay":  {ram + overlay + "umount --lazy under; ", true},
		"image":           {ram + `mkfs.ext4 -q under/img 32M; mount -o loop under/img "$0"; `, true},
		"card":            {card + `mount --bind under "$0"; `, cardsInMemory},
		"overlay-on-card": {card + overlay, cardsInMemory},
		"hidden-on-disk":  {"mount --bind under under; " + overlay + "mount -t tmpfs none under; ", cardsInMemory},
	} {
		d := f.enroll(name, "flood")
		d.startNode("env", "-u", "CAIRN_TRUST_MEMORY", "unshare", "--mount", "sh", "-ec", `mkdir -p "$0" "$0.parts/under" "$0.parts/image"; cd "$0.parts"; `+c.mounts+`exec "$@"`, d.dataFolder())
		if d.blames("only in memory") != c.want {
			t.Errorf("on %s the risks are %q", name, d.status().Risks)
		}
	}
}

func TestWhatACommandHasWrittenOutlivesAPowerCut(t *testing.T) {
	t.Parallel()
	const ext4Shutdown, withoutFlush = 0x8004587D, 2
	ada, _ := pair(t, nil, "mkfs.ext4")
	ada.saves("block7/victims", "two people")
	image, stick := ada.path("stick.img"), ada.path("stick")
	ada.run("mkfs.ext4", "-q", image, "32M")
	ada.run("mount", "--mkdir", "-o", "loop", image, stick)
	t.Cleanup(func() { ada.run("umount", "--lazy", stick) })
	contents := func() string {
		return ada.run("sh", "-c", `{ find "$0"; find "$0" -type f -exec cksum {} +; } | sort`, stick)
	}
	for _, command := range []string{
		"export stick/shift.cairn", "export > stick/piped.cairn", "unpack stick/shift.cairn --out stick/shift",
		"get ada/block7/victims --out stick/victims", "get ada/block7/victims --out stick/piped.cairn",
		"incident new quake --out stick/keys/quake", "enroll cy --incident stick/keys/quake --out stick/cy.id",
		"revoke cy --incident stick/keys/quake --out stick/list", "lab scenario laptop --out stick/laptop",
	} {
		ada.run("ip", "netns", "exec", ada.namespace, "sh", "-ec", `cd "$0"; XDG_STATE_HOME="$0/state" ./cairn `+command, ada.dir)
		written := contents()
		mounted, err := os.Open(stick)
		ada.check(err)
		ada.check(unix.IoctlSetPointerInt(int(mounted.Fd()), ext4Shutdown, withoutFlush))
		ada.check(mounted.Close())
		// A copy, since another test's mount namespace may still hold the dead file system.
		ada.run("sh", "-ec", `umount --lazy "$1"; cp "$0" "$0.new"; mv "$0.new" "$0"; mount -o loop "$0" "$1"`, image, stick)
		if kept := contents(); kept != written {
			t.Errorf("%s wrote\n%sand the stick kept\n%s", command, written, kept)
		}
	}
}
