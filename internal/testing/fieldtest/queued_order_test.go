package fieldtest

import (
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/cairn/client"
	"example.com/cairn/internal/device/api/schema"
)

// queuesDated sends a write whose key is its body and whose item was new, and says how long ago it was first sent.
func (d *device) queuesDated(name, body, ms string) {
	d.Helper()
	d.queuesWith(name, body, schema.HeaderRepeatAfter, ms)
}

func (d *device) queuesWith(name, body, header, value string) {
	d.Helper()
	request, err := http.NewRequest("PUT", "http://"+schema.DefaultAddress+"/v1/items/me/"+name+"?queue=ok&wait=0", strings.NewReader(body))
	d.check(err)
	request.Header.Set(schema.HeaderIdempotency, body)
	request.Header.Set(schema.HeaderSentOver, "0")
	request.Header.Set(header, value)
	response, err := d.client.Do(request)
	d.check(err)
	if response.Body.Close(); response.StatusCode != http.StatusAccepted {
		d.Fatalf("queueing %q: %s", body, response.Status)
	}
}

func (d *device) drains() {
	d.Helper()
	d.eventually("the outbox drains", func() bool {
		return !slices.ContainsFunc(d.queued(), func(w client.QueuedWrite) bool { return w.State == schema.StateWaiting })
	})
}

func msSince(t time.Time) string { return fmt.Sprint(time.Since(t).Milliseconds() + 1) }

func TestAQueuedTryThatCameLateDoesNotEraseALaterEdit(t *testing.T) {
	ada, bob := apart(t)
	sent := time.Now()
	time.Sleep(3 * time.Second)
	ada.queuesDated("victims", "2-trapped", "0")
	ada.queuesDated("victims", "empty", "0")
	ada.queuesDated("victims", "empty", msSince(sent))
	ada.rejoins(bob)
	ada.drains()
	ada.readsAtOnce("ada/victims", "2-trapped")
	ada.killNode()
	ada.startNode()
	ada.expectSaid(ada.cairn("outbox"), "refused", "perhaps")
}

func TestAWipedOwnersDeletionOfAQueuedRepeatReachesWhatWasSaved(t *testing.T) {
	for _, repeat := range []string{"dated", "conditional"} {
		t.Run(repeat, func(t *testing.T) {
			ada, bob := apart(t)
			ada.rejoins(bob)
			sent := time.Now()
			ada.queuesDated("cellar", "one-dead", "0")
			bob.reads("ada/cellar", "one-dead")
			ada.connect(0)
			ada.killNode()
			ada.check(os.RemoveAll(ada.dataFolder()))
			if ada.startNode(); repeat == "dated" {
				ada.queuesDated("cellar", "one-dead", msSince(sent))
			} else {
				ada.queuesWith("cellar", "one-dead", "If-None-Match", "*")
			}
			if status, answer := ada.call("DELETE", "/v1/items/me/cellar?queue=ok&wait=20s", ""); status != http.StatusAccepted {
				t.Errorf("the deletion gets %d %s", status, answer)
			}
			cy := ada.addDevice("cy", "flood") // who has never heard of it
			ada.rejoins(cy)
			ada.drains()
			ada.rejoins(bob)
			bob.eventually("it is deleted", func() bool {
				status, _ := bob.call("GET", "/v1/items/ada/cellar?min=0", "")
				return status == http.StatusGone
			})
		})
	}
}

func TestAFollowUpDoesNotPassItsQueuedRecord(t *testing.T) {
	ada, _ := apart(t)
	ada.queues("victims", "three others", client.WriteOptions{})
	ada.check(os.WriteFile(ada.path("note"), []byte("all out"), 0o600))
	_, said := ada.exitOf("put", "victims/@ada/evacuated", ada.path("note"))
	ada.expectSaid(said, "follows up waits in the outbox", "--queue")
}
