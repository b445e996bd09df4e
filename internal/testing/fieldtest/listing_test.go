package fieldtest

import (
	"net/http"
	"os"
	"testing"

	"example.com/cairn/client"
	"example.com/cairn/internal/device/api/schema"
)

func TestAFilterOnHeldGivesNoWrongList(t *testing.T) {
	t.Parallel()
	f := newField(t)
	base, aide := f.addDevice("base", "flood"), f.addDevice("aide", "flood")
	f.together([]*device{base, aide})
	base.saves("maps/large", randomBody(50_000))
	base.saves("maps/small", "a map")
	ada := f.addWithBudget("ada", "20KB")
	f.together([]*device{base, aide, ada})
	ada.reads("base/maps/small", "a map")
	f.eventually("ada knows both", func() bool { return len(ada.listedNames("")) == 2 })

	for query, want := range map[string]int{
		"held=no": 1, "held=no&limit=9&owner=base&prefix=maps/": 1,
		"limit=5000&owner=&prefix=&search=": 2, "limit=1000&owner=base&prefix=maps%2F&search=l": 2,
		"held=true&limit=5000&owner=&prefix=&search=": 1, "held=false&limit=5000&owner=&prefix=&search=": 2, "held=false": 2,
	} {
		if listed := ada.listedNames(query); len(listed) != want {
			t.Errorf("%s lists %q", query, listed)
		}
	}
	for page, err := range ada.goClient().List(t.Context(), client.Query{Filter: client.Filter{Owner: "base", Prefix: "maps/"}, Search: "l", NotHeld: true}) {
		if err != nil || len(page.Items) != 1 || page.Items[0].Name != "maps/large" {
			t.Errorf("the Go client lists %+v, %v", page.Items, err)
		}
	}
}

func TestAgesAreLowerBoundsAfterARebootWithoutAClockUntilANeighbourKnowsBetter(t *testing.T) {
	ada, bob := apart(t)
	ada.queues("cellar", "one trapped", client.WriteOptions{})
	// The node has mounts of its own, so only it sees another boot, and no real-time clock.
	ada.check(os.WriteFile(ada.path("boot"), []byte("another\n"), 0o600))
	ada.restart("sh", "-ec", `mount --bind "$0" /proc/sys/kernel/random/boot_id; mount -t tmpfs none /sys/class; exec "$@"`, ada.path("boot"))

	isBound := func(d *device) bool { return d.catalog("ada")["victims"].AgeAtLeast }
	if !isBound(ada) || isBound(bob) || !ada.queued()[0].AgeAtLeast {
		t.Errorf("ada lists %+v and has queued %+v; bob lists %+v", ada.catalog("ada"), ada.queued(), bob.catalog("ada"))
	}
	for _, command := range [][]string{{"ls"}, {"outbox"}, {"get", "me/victims"}} {
		ada.expectSaid(ada.exitsWith(0, command...), "at least")
	}
	answer, err := ada.client.Get("http://" + schema.DefaultAddress + "/v1/items/me/victims?min=0")
	ada.check(err)
	if answer.Body.Close(); answer.StatusCode != http.StatusOK || answer.Header.Get("Cairn-Age-At-Least") != "true" {
		t.Error(answer.Status, answer.Header)
	}

	ada.rejoins(bob)
	bob.reads("ada/cellar", "one trapped")
	if !bob.catalog("ada")["cellar"].AgeAtLeast {
		t.Error("bob takes the age of a write that waited through the reboot for exact")
	}
	ada.eventually("bob's age corrects ada's", func() bool { return !isBound(ada) })
}
