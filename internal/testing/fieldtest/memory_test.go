package fieldtest

import (
	"fmt"
	"net/http"
	"os"
	"strings"
	"testing"
)

// The tests' folders stand for cards wherever they lie, and a small tmpfs for a full one.
func TestMain(m *testing.M) {
	serveFilesIfAsked()
	os.Setenv("CAIRN_TRUST_MEMORY", "1")
	m.Run()
}

func TestAWriteIsNotCalledSavedInMemoryAlone(t *testing.T) {
	t.Parallel()
	f := newField(t, "unshare")
	f.connect(0, [2]string{"ada", "bob"}, [2]string{"ada", "cy"}, [2]string{"ada", "di"})
	ada, bob := f.enroll("ada", "flood"), f.enroll("bob", "flood")
	boot := func(d *device) {
		d.startNode("env", "-u", "CAIRN_TRUST_MEMORY", "unshare", "--mount", "sh", "-ec", `mount --mkdir -t tmpfs none "$0"; exec "$@"`, d.dataFolder())
	}
	boot(ada)
	boot(bob)
	ada.eventually("bob refuses the write", func() bool {
		status, answer := ada.call("PUT", "/v1/items/me/victims", "two people")
		if status != http.StatusServiceUnavailable {
			t.Fatalf("with no disk in reach it gets %d %s", status, answer)
		}
		return strings.Contains(answer, "no-room")
	})
	f.addDevice("cy", "flood")
	ada.eventually("one disk has the write", func() bool {
		status, answer := ada.call("PUT", "/v1/items/me/victims?wait=2s", "two people")
		if status < 300 {
			t.Fatalf("with one disk in reach it gets %d %s", status, answer)
		}
		return strings.Contains(answer, "only in memory")
	})
	for n := range 3 {
		if status, answer := ada.call("PUT", fmt.Sprint("/v1/items/me/queued", n, "?queue=ok"), "three people"); status != http.StatusAccepted && status != http.StatusGatewayTimeout {
			t.Errorf("with one disk in reach a queued write gets %d %s", status, answer)
		}
	}
	ada.eventually("the outbox drains", func() bool {
		_, answer := ada.call("GET", "/v1/outbox", "")
		return !strings.Contains(answer, "queued")
	})
	f.addDevice("di", "flood")
	ada.saves("victims", "two people")
	for _, d := range []*device{ada, bob} {
		d.killNode()
		boot(d)
	}
	bob.reads("ada/victims", "two people")
}
