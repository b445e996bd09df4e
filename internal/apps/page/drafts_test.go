package page_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/chromedp/cdproto/storage"
	"github.com/chromedp/chromedp"

	"example.com/cairn/client"
)

func TestARestoredDraftHasItsPhotoAndItsChoiceOfPlace(t *testing.T) {
	ada, _ := newPair(t)
	b := ada.open("write")
	b.fill("#name", "photo")
	b.choosePhoto()
	b.tap("No place")
	b.reload()
	b.seePhoto()
	b.seePressed("No place")
	b.tap("Save")
	b.see("Saved on two devices")
	if got := ada.get("photo"); got.Place != nil || got.Type != "image/png" || len(got.Body) < 300_000 {
		t.Errorf("saved %d bytes of %s at %v", len(got.Body), got.Type, got.Place)
	}
}

func TestADraftWhosePhotoDidNotFitInTheBrowserIsNotSavedWithoutIt(t *testing.T) {
	ada, _ := newPair(t)
	b := ada.open("write")
	must(chromedp.Call(b.ctx, storage.OverrideQuotaForOrigin, storage.OverrideQuotaForOriginParams{Origin: ada.URL, QuotaSize: new(100_000.0)}))
	b.fill("#name", "photo")
	b.choosePhoto()
	b.see("no room for the draft")
	b.reload()
	b.see("Choose it again")
	b.tap("Save")
	b.see("Not saved", "not attached")
}

func TestADraftStaysAboutWhereItWasTyped(t *testing.T) {
	ada, _ := newPair(t)
	b := ada.open("device")
	b.see("53.54000")
	b.tap("Write")
	b.fill("#name", "hazard")
	b.tap("Device")
	ada.StandAt(0, 300)
	b.see("53.5426")
	b.tap("Write")
	b.seePressed("300\u00a0m\u00a0S")
	b.look("draft")
	b.tap("Save")
	b.see("Saved on two devices")
	if place := ada.get("hazard").Place; place == nil || place.Lat != 53.54 {
		t.Errorf("saved at %v", place)
	}
}

func TestClosingTheTabLosesNoDraft(t *testing.T) {
	ada, _ := newPair(t)
	ada.put("victims", "two people", client.WriteOptions{})
	first := ada.open("device")
	typeAndClose := func(view, text string, more func(tab browser)) {
		tab := first.openTab(ada.URL + "/#/" + view)
		tab.fill("#text", text)
		more(tab)
		tab.closeTab()
	}
	typeAndClose("write?at=53.541,9.98", "a crack", func(tab browser) { tab.fill("#name", "wall"); tab.choosePhoto() })
	typeAndClose("edit?name=victims", "three people", func(browser) {})
	typeAndClose("follow-up?owner=ada&name=victims", "the attic too", func(tab browser) { tab.tap("searched") })

	b := first.openTab(ada.URL)
	b.see("3 drafts still to save")
	b.look("drafts")
	for _, draft := range [][2]string{{"Follow-up to victims: searched", "the attic too"}, {"Edit of victims", "three people"}, {"New item: wall", "a crack"}} {
		b.tap(draft[0])
		b.seeValue("#text", draft[1])
		b.tap("Save")
		b.see("Saved on two devices", draft[1])
		b.tap("Items")
		b.see("Held here")
	}
	b.seeNo("still to save")
	if wall := ada.get("wall"); len(wall.Body) < 10_000 || wall.Place == nil || wall.Place.Lat != 53.541 {
		t.Errorf("saved %d bytes at %v", len(wall.Body), wall.Place)
	}
}

func TestTwoTabsKeepTheirOwnDrafts(t *testing.T) {
	ada, _ := newPair(t)
	first := ada.open("device")
	one := first.openTab(ada.URL + "/#/write")
	one.fill("#name", "gas")
	other := first.openTab(ada.URL + "/#/write")
	other.seeValue("#name", "")
	other.fill("#name", "wires")
	other.tap("Save")
	other.see("Saved on two devices")
	one.closeTab()
	other.tap("Items")
	other.see("1 draft still to save") // once the browser has ended that tab
	other.tap("Write")
	other.seeValue("#name", "gas")
}

func TestDraftsWorkBehindAProxyWithoutTLS(t *testing.T) {
	ada, _ := newPair(t)
	address := ada.behindProxy(func(w http.ResponseWriter, r *http.Request, device http.Handler) {
		r.Host = "localhost"
		r.Header.Del("Origin")
		device.ServeHTTP(w, r)
	})
	b := openBrowser(t, strings.Replace(address, "127.0.0.1", plainHost, 1)+"/#/write")
	b.await("!isSecureContext")
	b.fill("#name", "gas")
	b.tap("Items")
	b.tap("New item: gas")
	b.tap("Save")
	b.see("Saved on two devices")
}

func TestEachDraftInTheListLeadsToItself(t *testing.T) {
	ada, _ := newPair(t)
	first := ada.open("device")
	var tabs []browser
	for _, name := range []string{"gas", "wires"} {
		tab := first.openTab(ada.URL + "/#/write")
		tab.fill("#name", name)
		tabs = append(tabs, tab)
	}
	for _, tab := range tabs {
		tab.closeTab()
	}
	b := first.openTab(ada.URL)
	b.see("2 drafts still to save")
	b.tap("New item: gas")
	b.await(`document.querySelector("#name")`)
	if !b.holds(`document.querySelector("#name").value === "gas"`) {
		t.Fatal("it opened the other draft")
	}
	b.fill("#text", "a smell")
	b.reload()
	b.seeValue("#text", "a smell")
	b.tap("Cancel")
	b.see("1 draft still to save", "New item: wires")
}

func TestAReloadKeepsItsOwnDraftThoughANewerOneIsFree(t *testing.T) {
	ada, _ := newPair(t)
	first := ada.open("device")
	one := first.openTab(ada.URL + "/#/write")
	one.fill("#name", "gas")
	other := first.openTab(ada.URL + "/#/write")
	other.seeValue("#name", "")
	other.fill("#name", "wires")
	other.await(`Object.keys(localStorage).filter((key) => key.startsWith("draft/")).length === 2`)
	other.closeTab()
	one.reload()
	one.await(`document.querySelector("#name")`)
	if !one.holds(`document.querySelector("#name").value === "gas"`) {
		t.Error("the form has another draft")
	}
}

func TestAReloadWaitsForItsOldPageToLetGoOfTheDraft(t *testing.T) {
	ada, _ := newPair(t)
	b := ada.open("device")
	form := b.openTab(ada.URL + "/#/write")
	form.fill("#name", "cellar")
	form.await(`Object.keys(localStorage).some((key) => key.startsWith("draft/"))`)
	// Next in line for the lock, this stands in for an old page that is slow to end.
	b.await(`((key) => key && navigator.locks.request(key, () => new Promise((end) => setTimeout(end, 3000))) && true)(
		Object.keys(localStorage).find((key) => key.startsWith("draft/")))`)
	form.reload()
	form.await(`document.querySelector("#name")`)
	if !form.holds(`document.querySelector("#name").value === "cellar"`) {
		t.Error("the form is empty")
	}
}

func TestAFormHoldsItsDraftThoughTheBrowserIsSlowToGrantIt(t *testing.T) {
	ada, _ := newPair(t)
	one := ada.open("device")
	one.await(`(request => navigator.locks.request = (key, options, keep) =>
		options.signal ? Promise.reject(new DOMException("", "TimeoutError")) : request(key, options, keep))(navigator.locks.request.bind(navigator.locks))`)
	one.tap("Write")
	one.fill("#name", "gas")
	other := one.openTab(ada.URL + "/#/write")
	other.await(`document.querySelector("#name")`)
	if !other.holds(`document.querySelector("#name").value === ""`) {
		t.Error("another tab has taken the draft")
	}
}

func TestAFormHoldsItsDraftThoughItIsGrantedAsTheWaitEnds(t *testing.T) {
	ada, _ := newPair(t)
	one := ada.open("device")
	one.await(`(request => navigator.locks.request = (key, options, keep) => options.signal
		? (request(key, () => new Promise((end) => setTimeout(end, 100))), Promise.reject(new DOMException("", "TimeoutError")))
		: request(key, options, keep))(navigator.locks.request.bind(navigator.locks))`)
	one.tap("Write")
	one.fill("#name", "gas")
	other := one.openTab(ada.URL + "/#/write")
	other.await(`document.querySelector("#name")`)
	if !other.holds(`document.querySelector("#name").value === ""`) {
		t.Error("another tab has taken the draft")
	}
}
