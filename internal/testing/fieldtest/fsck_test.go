package fieldtest

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
)

// setLinks changes an inode's count of links on a stopped device's card. With none Linux calls it damaged, and fsck would put them back.
// It takes a copy of the image, as reinsertCard does.
func (d *device) setLinks(path string, links int) {
	image := d.path(fmt.Sprint(d.name, "-", links, ".img"))
	mounted := strings.TrimSpace(d.run("findmnt", "--noheadings", "--output", "SOURCE", d.dataFolder()))
	d.run("mount", "-o", "remount,ro", d.dataFolder())
	d.run("cp", strings.TrimSpace(d.run("losetup", "--noheadings", "--output", "BACK-FILE", mounted)), image)
	d.run("debugfs", "-w", "-R", fmt.Sprint("set_inode_field /", path, " links_count ", links), image)
	d.run("umount", d.dataFolder())
	d.run("mount", "-o", "loop,errors=continue", image, d.dataFolder())
}

func aloneWithAQueuedWrite(t *testing.T) *device {
	ada, bob := pair(t, ext4Card, "mkfs.ext4", "debugfs", "findmnt", "losetup")
	bob.killNode()
	ada.eventually("ada is alone", func() bool { return len(ada.status().Neighbours) == 0 })
	ada.call("PUT", "/v1/items/me/victims?queue=ok&wait=0", "two people")
	ada.killNode()
	return ada
}

func TestARemovedWriteStaysRemovedOnceItsInodeIsMended(t *testing.T) {
	t.Parallel()
	ada := aloneWithAQueuedWrite(t)
	file := ada.filesLike("outbox/*.waiting")[0]
	ada.setLinks(file, 0)
	ada.startNode()
	id := strings.TrimLeft(strings.TrimSuffix(strings.TrimPrefix(file, "outbox/"), ".waiting"), "0")
	if status, answer := ada.call("DELETE", "/v1/outbox/"+id, ""); status >= http.StatusMultipleChoices {
		t.Fatalf("removing it gave %d %s", status, answer)
	}
	ada.killNode()
	ada.setLinks(file, 1)
	ada.startNode()
	if _, answer := ada.call("GET", "/v1/outbox", ""); strings.Contains(answer, id) {
		t.Errorf("it is back: %s", answer)
	}
}

func TestTheWritesOfAMendedOutboxAreListed(t *testing.T) {
	t.Parallel()
	ada := aloneWithAQueuedWrite(t)
	ada.setLinks("outbox", 0)
	ada.startNode()
	ada.call("PUT", "/v1/items/me/meanwhile?queue=ok&wait=0", "x")
	ada.killNode()
	ada.setLinks("outbox", 2)
	for range 2 {
		ada.startNode()
		_, answer := ada.call("GET", "/v1/outbox", "")
		if strings.Count(answer, `"victims"`) != 1 || !strings.Contains(answer, "order-unknown") || !strings.Contains(answer, "meanwhile") {
			t.Errorf("the outbox is %s", answer)
		}
		if _, answer := ada.call("POST", "/v1/handover", ""); !strings.Contains(answer, `"refused":1`) {
			t.Errorf("a handover says %s", answer)
		}
		ada.killNode()
	}
}
