package fieldtest

import (
	"fmt"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"example.com/cairn/client"
	"example.com/cairn/internal/device/api/schema"
)

// keepsReading fails unless a read gives this until the owner has had time to meet every version, and to decide.
func (d *device) keepsReading(item string, want int, body string) {
	d.Helper()
	holds := func() bool {
		status, answer := d.call("GET", "/v1/items/"+item+"?min=0", "")
		return status == want && (status != http.StatusOK || answer == body)
	}
	d.eventually(d.name+" reads the latest "+item, holds)
	for began := time.Now(); time.Since(began) < 15*time.Second; time.Sleep(200 * time.Millisecond) {
		if status, answer := d.call("GET", "/v1/items/"+item+"?min=0", ""); status != http.StatusServiceUnavailable && !holds() {
			d.Fatalf("%s then reads %s as %d %.40q", d.name, item, status, answer)
		}
	}
}

func TestRestoringOnASpareBuriesNoLaterEditOfTheLostDevice(t *testing.T) {
	t.Parallel()
	for _, how := range []string{"vouched", "unknown", "edited at once"} {
		t.Run(how, func(t *testing.T) {
			t.Parallel()
			f := newField(t)
			ada, bob, base := f.addDevice("ada", "flood"), f.addDevice("bob", "flood"), f.addDevice("base", "flood")
			f.together([]*device{ada, bob, base})
			base.saves("rules", "stay together")
			if how != "vouched" {
				f.together([]*device{ada, bob})
			}
			ada.saves("victims", "two people, both well")
			ada.saves("gas", "a leak")
			ada.cairn("export", f.path("shift.cairn"))
			ada.unpacks("shift.cairn", "shift")
			if how == "vouched" {
				base.reads("ada/victims", "two people, both well")
				base.reads("ada/gas", "a leak")
			}
			f.connect(0, [2]string{"ada", "bob"}, [2]string{"spare", "base"})
			if how != "edited at once" {
				time.Sleep(3 * time.Second) // versions are numbered by the second
			}
			ada.saves("victims", "three people, one critical")
			_, err := ada.goClient().Delete(t.Context(), "gas", client.WriteOptions{Wait: time.Minute})
			f.check(err)
			ada.killNode()

			spare := base.spareFor("ada")
			if how == "vouched" {
				spare.reads("ada/victims", "two people, both well")
				spare.reads("ada/gas", "a leak")
			}
			spare.expectSaid(spare.cairn("restore", f.path("shift"), "--vouch", "--wait", "1m"), "2 saved")
			f.connect(0, [2]string{"spare", "base"}, [2]string{"spare", "bob"}, [2]string{"base", "bob"})
			spare.keepsReading("ada/gas", http.StatusGone, "")
			spare.keepsReading("ada/victims", http.StatusOK, "three people, one critical")
			if !spare.catalog("ada")["victims"].Revoked {
				t.Error("the lost device's edit has lost its flag")
			}
		})
	}
}

func TestARepeatOnASpareBuriesNoLaterEditOfTheLostDevice(t *testing.T) {
	t.Parallel()
	f := newField(t)
	ada, bob, base := f.addDevice("ada", "flood"), f.addDevice("bob", "flood"), f.addDevice("base", "flood")
	f.together([]*device{ada, bob, base})
	ada.saves("victims", "first")
	base.reads("ada/victims", "first")
	first := base.catalog("ada")["victims"].Version
	f.connect(0, [2]string{"ada", "bob"}, [2]string{"spare", "base"})
	time.Sleep(3 * time.Second) // versions are numbered by the second
	firstSent := time.Now()     // and never arrived
	time.Sleep(5 * time.Second)
	ada.saves("victims", "three people, one critical")
	ada.killNode()

	spare := base.spareFor("ada")
	f.eventually("the spare saves the repeat", func() bool {
		repeat, err := http.NewRequest("PUT", "http://"+schema.DefaultAddress+"/v1/items/me/victims", strings.NewReader("two people, both well"))
		f.check(err)
		repeat.Header.Set(schema.HeaderIdempotency, "k1")
		repeat.Header.Set(schema.HeaderRepeatAfter, fmt.Sprint(time.Since(firstSent).Milliseconds()))
		repeat.Header.Set(schema.HeaderSentOver, fmt.Sprint(first))
		answer, err := spare.client.Do(repeat)
		return err == nil && answer.Body.Close() == nil && answer.StatusCode == http.StatusOK
	})
	f.connect(0, [2]string{"spare", "base"}, [2]string{"spare", "bob"}, [2]string{"base", "bob"})
	spare.keepsReading("ada/victims", http.StatusOK, "three people, one critical")
}

func TestAnOverwriteStaysOnTopWhenTheVersionUnderItReturns(t *testing.T) {
	t.Parallel()
	f := newField(t)
	ada, bob, base := f.addDevice("ada", "flood"), f.addDevice("bob", "flood"), f.addWithBudget("base", "20KB")
	f.together([]*device{ada, bob, base})
	ada.saves("victims", "three people")
	ada.cairn("export", f.path("shift.cairn"))
	ada.unpacks("shift.cairn", "shift")
	time.Sleep(5 * time.Second) // so that the ages tell the two apart
	ada.saves("victims", randomBody(50_000))
	f.eventually("base knows of the wrong edit", func() bool { return base.catalog("ada")["victims"].Bytes > 20_000 })
	f.together([]*device{ada, base})
	ada.killNode()
	f.check(os.RemoveAll(f.path("ada.data")))
	ada.startNode()
	f.eventually("ada knows of it again", func() bool { return ada.catalog("ada")["victims"].Bytes > 20_000 })
	ada.expectSaid(ada.cairn("restore", f.path("shift"), "--overwrite", "--wait", "1m"), "1 saved")

	f.together([]*device{ada, bob, base})
	f.eventually("ada has met the wrong edit", func() bool {
		it := ada.catalog("ada")["victims"]
		return it.Bytes > 20_000 || len(ada.status().Displaced) > 0
	})
	ada.keepsReading("ada/victims", http.StatusOK, "three people")
}

func TestASpareRestoresTheDeletionOfAnItemThatItHasNotHeardOf(t *testing.T) {
	t.Parallel()
	f := newField(t)
	ada, bob, cy, base := f.addDevice("ada", "flood"), f.addDevice("bob", "flood"), f.addDevice("cy", "flood"), f.addDevice("base", "flood")
	f.together([]*device{ada, bob, base})
	ada.saves("rules", "stay together")
	base.reads("ada/rules", "stay together")
	f.together([]*device{ada, bob})
	for _, name := range []string{"wrong", "gas"} {
		ada.saves(name, "old")
	}
	f.together([]*device{ada, cy})
	f.eventually("bob is out of reach", func() bool { near := ada.status().Neighbours; return len(near) == 1 && near[0].Name == "cy" })
	for _, name := range []string{"wrong", "gas"} {
		_, err := ada.goClient().Delete(t.Context(), name, client.WriteOptions{Wait: time.Minute})
		f.check(err)
	}
	ada.cairn("export", f.path("shift.cairn"))
	ada.unpacks("shift.cairn", "shift")
	ada.saves("gas", "a new leak")
	ada.killNode()

	f.connect(0, [2]string{"spare", "base"})
	spare := base.spareFor("ada")
	spare.expectSaid(spare.cairn("restore", f.path("shift"), "--wait", "1m"), "Deleted, as in the export: 2 items")
	spare.expectSaid(spare.cairn("restore", f.path("shift"), "--wait", "1m"), "1 item: 0 saved")
	f.connect(0, [2]string{"spare", "base"}, [2]string{"spare", "bob"}, [2]string{"base", "bob"})
	bob.keepsReading("ada/wrong", http.StatusGone, "")
	f.connect(0, [2]string{"spare", "base"}, [2]string{"spare", "cy"}, [2]string{"base", "cy"})
	spare.keepsReading("ada/gas", http.StatusOK, "a new leak")
}
