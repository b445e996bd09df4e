package fieldtest

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// filesLike returns the names in the data folder that match a pattern.
func (d *device) filesLike(pattern string) (names []string) {
	folder := filepath.Dir(pattern)
	entries, err := os.ReadDir(filepath.Join(d.dataFolder(), folder))
	d.check(err)
	for _, entry := range entries {
		if matches, _ := filepath.Match(filepath.Base(pattern), entry.Name()); matches {
			names = append(names, filepath.Join(folder, entry.Name()))
		}
	}
	return names
}

// reinsertCard mounts a stopped device's card afresh, after a command of debugfs. It takes a copy,
// since other tests' processes keep the first mounted, with all that Linux has cached of it.
func (d *device) reinsertCard(command, onErrors string) {
	image := d.path(d.name + "-again.img")
	d.run("mount", "-o", "remount,ro", d.dataFolder())
	d.run("cp", d.path(d.name+".img"), image)
	d.run("debugfs", "-w", "-R", command, image)
	d.run("umount", d.dataFolder())
	d.run("mount", "-o", "loop,errors="+onErrors, image, d.dataFolder())
}

func (d *device) exportsStopped(versions, exitCode int) {
	d.Helper()
	said := d.run("sh", "-c", `"$@"; echo "exit $?"`, "sh", d.path("cairn"), "export", d.path("all.cairn"), "--identity", d.path(d.name+".id"), "--data", d.dataFolder())
	if !strings.Contains(said, fmt.Sprintf("Exported %d versions", versions)) || !strings.Contains(said, fmt.Sprint("exit ", exitCode)) {
		d.Errorf("want %d versions and exit code %d: %s", versions, exitCode, said)
	}
}

func TestABadInodeCostsOnlyItsFile(t *testing.T) {
	t.Parallel()
	for _, pattern := range []string{"*.pinned", "log", "format", "writing.tmp", "outbox", "outbox/*"} {
		t.Run(pattern, func(t *testing.T) {
			t.Parallel()
			ada, bob := pair(t, ext4Card, "mkfs.ext4", "debugfs")
			notes := numbered("note", 3)
			for _, name := range notes {
				ada.saves(name, name)
			}
			bob.killNode()
			ada.eventually("ada is alone", func() bool { return len(ada.status().Neighbours) == 0 })
			ada.call("PUT", "/v1/items/me/queued?queue=ok&wait=0", "x")
			ada.killNode()
			ada.check(os.WriteFile(filepath.Join(ada.dataFolder(), "writing.tmp"), nil, 0o600))
			ada.reinsertCard("clri /"+ada.filesLike(pattern)[0], "continue")

			if pattern == "*.pinned" {
				ada.exportsStopped(len(notes)-1, 1)
			} else {
				ada.exportsStopped(len(notes), 0)
			}
			ada.startNode()
			if pattern == "outbox/*" {
				if _, answer := ada.call("GET", "/v1/outbox", ""); !strings.Contains(answer, "damaged") {
					t.Errorf("the outbox is %s", answer)
				}
			} else if !ada.blames("needs fsck") {
				t.Errorf("the risks are %q", ada.status().Risks)
			}
			bob.startNode()
			ada.eventually("ada has every note again", func() bool { return holdsAll(ada, notes) })
			ada.saves("later", "later")
			bob.saves("backup", "backup")

			bob.killNode()
			ada.killNode()
			ada.startNode()
			for _, name := range append(notes, "later") {
				ada.reads("ada/"+name, name)
			}
			ada.reads("bob/backup", "backup")
			if ada.blames("The disk is") {
				t.Errorf("the risks are %q", ada.status().Risks)
			}
		})
	}
}

func holdsAll(d *device, names []string) bool {
	return !slices.ContainsFunc(names, func(name string) bool {
		status, _ := d.call("GET", "/v1/items/me/"+name+"?min=0&wait=0", "")
		return status != http.StatusOK
	})
}

func TestABadInodeThatMakesTheCardReadOnlyCostsOnlyItsFile(t *testing.T) {
	t.Parallel()
	ada, _ := pair(t, ext4Card, "mkfs.ext4", "debugfs")
	for _, name := range numbered("note", 3) {
		ada.saves(name, name)
	}
	ada.killNode()
	ada.reinsertCard("clri /"+ada.filesLike("*.pinned")[0], "remount-ro")
	ada.exportsStopped(2, 1)
	ada.startNode()
	if !ada.blames("needs fsck") {
		t.Errorf("the risks are %q", ada.status().Risks)
	}
	ada.killNode()
}

func TestABackupIsCheckedOnTheCardAndNotInMemory(t *testing.T) {
	t.Parallel()
	ada, bob := pair(t, ext4Card, "mkfs.ext4", "debugfs")
	body := randomBody(20_000)
	bob.saves("victims", body)
	ada.reads("bob/victims", body)
	ada.run("sync", "--file-system", ada.dataFolder())
	image := ada.path("ada.img")
	var block int64
	said := strings.Fields(ada.run("debugfs", "-R", "bmap /"+ada.filesLike("*.pinned")[0]+" 2", image))
	_, err := fmt.Sscan(said[len(said)-1], &block)
	ada.check(err)
	blockBytes := strings.TrimSpace(ada.run("stat", "--file-system", "--format=%S", ada.dataFolder()))
	ada.run("dd", "if=/dev/zero", "of="+image, "bs="+blockBytes, fmt.Sprint("seek=", block), "count=1", "conv=notrunc")

	ada.eventually("ada finds the damage, and has a new backup", func() bool {
		return len(ada.filesLike("*.damaged")) == 1 && len(ada.filesLike("*.pinned")) == 1
	})
	bob.killNode()
	ada.killNode()
	ada.reinsertCard("ls", "continue")
	ada.startNode()
	ada.reads("bob/victims", body)
}
