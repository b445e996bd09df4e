package page_test

import (
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"regexp"
	"sync/atomic"
	"testing"

	"github.com/chromedp/cdproto/input"
	"github.com/chromedp/chromedp"

	"example.com/cairn/client"
	"example.com/cairn/internal/storage/store"
)

// learnMany gives a device the news of so many items, each 5 cm further north than the last.
func (m member) learnMany(count int) {
	m.Stop()
	listings := make([]store.Listing, count)
	for i := range listings {
		listings[i] = store.Listing{Owner: "cy", Name: fmt.Sprintf("item%04d", count-i), Version: 1, Size: 10, Place: start.Moved(0, float64(i)/20)}
	}
	m.LearnAll(listings...)
	m.Start()
}

func TestSearchTakesWordsAndOwnersAndSaysWhatAFilterHides(t *testing.T) {
	ada, bo := newPair(t)
	bo.put("block7/gas leak", "", at(0, 900))
	ada.put("block7/gas main", "", client.WriteOptions{})
	b := ada.open("items")
	b.fill("#search", "LEAK block7")
	b.await(showing("gas leak") + " && !" + showing("gas main"))
	b.fill("#search", "gas ada")
	b.await(showing("gas main") + " && !" + showing("gas leak"))

	b.fill("#search", "leak")
	for _, filter := range []string{"Mine", "Near", "Urgent"} {
		b.tap(filter)
		b.see("The filter hides 1 result")
		b.seeNo("knows of no")
		b.look("hidden")
		b.tap("Search all items")
		b.see("gas leak")
	}
	b.fill("#search", "flood")
	b.see("knows of no such item")

	bo.MoveTo(1)
	ada.put("flooded cellar", "", client.WriteOptions{Queue: true})
	b.see("On this device only", "flooded cellar")
	b.seeNo("knows of no")
}

func TestBackKeepsThePlaceInAList(t *testing.T) {
	ada := newCrew(t)("ada", 0)
	ada.learnMany(120)
	b := ada.open("items?search=item")
	b.tap("Show more")
	const row = `[...document.querySelectorAll(".row")].find((e) => e.innerText.startsWith("item0080"))`
	b.await(row + "?.scrollIntoView() ?? " + row)
	b.tap("item0080")
	b.await(showing("Owner") + " && scrollY === 0")
	b.back()
	b.await("Math.abs(" + row + "?.getBoundingClientRect().top) < 2")
	b.seeValue("#search", "item")
}

func TestAWiderRadiusNeverReachesLessFar(t *testing.T) {
	ada := newCrew(t)("ada", 0)
	ada.learnMany(1500)
	b := ada.open("items?scope=near&rows=1000")
	for _, radius := range []string{"100", "250", "1\u00a0km", "5\u00a0km"} {
		b.tap(radius)
		b.reload()
		b.seePressed(radius)
		b.seeInOrder("item1500", "item1000", "item0501")
	}
}

// centreOf returns where on the screen the map draws something.
func (b browser) centreOf(selector string) (x, y float64) {
	b.t.Helper()
	element := fmt.Sprintf("document.querySelector(%q)", selector)
	b.await(element)
	point := must(chromedp.Run(b.ctx, chromedp.Evaluate[[2]float64](
		"(({x, y, width, height}) => [x + width / 2, y + height / 2])("+element+".getBoundingClientRect())")))
	return point[0], point[1]
}

// awaitAt waits until the map draws something so many pixels right of and below its middle.
func (b browser) awaitAt(selector string, right, down int) {
	b.t.Helper()
	b.await(fmt.Sprintf(`((thing, map) => thing && Math.hypot(
		thing.x + thing.width / 2 - map.x - map.width / 2 - (%d), thing.y + thing.height / 2 - map.y - map.height / 2 - (%d)) < 8)(
		...[%q, "#map"].map((selector) => document.querySelector(selector)?.getBoundingClientRect()))`, right, down, selector))
}

func (b browser) swipe(x, y, right, down float64) {
	touch := func(kind input.DispatchTouchEventType, points ...*input.TouchPoint) {
		must(chromedp.Call(b.ctx, input.DispatchTouchEvent, input.DispatchTouchEventParams{Type: kind, TouchPoints: append([]*input.TouchPoint{}, points...)}))
	}
	touch("touchStart", &input.TouchPoint{X: x, Y: y})
	if right != 0 || down != 0 {
		touch("touchMove", &input.TouchPoint{X: x + right/2, Y: y + down/2})
		touch("touchMove", &input.TouchPoint{X: x + right, Y: y + down})
	}
	touch("touchEnd")
}

func TestTheMapShowsItemsByPlaceAndKindAndTheGroup(t *testing.T) {
	ada, bo := newPair(t)
	put := func(name, kind string, urgent bool, options client.WriteOptions) {
		options.Type, options.Urgent = kind, urgent
		ada.put(name, "x", options)
	}
	put("block7/<b>victims", "text/plain", false, at(100, 100))
	put("block7/<b>victims/@ada/evacuated", "text/plain", false, at(100, 100))
	put("block7/front", "image/png", false, at(-150, 100))
	put("block8/plan", "application/pdf", false, at(150, -100))
	put("block9/gas", "text/plain", true, at(0, 150))
	put("block9/access", "text/plain", false, at(0, 190))

	// A square of 100 m has 80 px.
	const note = `[aria-label="Note: block7/<b>victims"]`
	b := ada.open("map")
	b.see("You +1")
	bo.StandAt(-15, -20) // further off, it would leave the group
	b.awaitAt(note, 80, -80)
	b.awaitAt(`[aria-label="Photo: block7/front"]`, -120, -80)
	b.awaitAt(`[aria-label="File: block8/plan"]`, 120, 80)
	b.awaitAt(`[aria-label="2 items"] .urgent`, 0, -120)
	b.awaitAt(".dot.me", 0, 0)
	b.tap("+")
	b.tap("+")
	b.awaitAt(".person .dot:not(.me)", -48, 64)
	b.look("group")
	b.tap("−")
	b.tap("−")
	b.awaitAt(note, 80, -80)
	b.look("map")

	x, y := b.centreOf(note)
	b.swipe(x, y, -80, 80)
	b.awaitAt(note, 0, 0)
	b.see("The cross: 141\u00a0m\u00a0NE")
	b.seeNo("evacuated")
	x, y = b.centreOf(note)
	b.swipe(x, y, 0, 0)
	b.seeInOrder("block7/<b>victims", "evacuated")
	b.look("map-picked")
	b.tap("block7/<b>victims")
	b.see("Owner")
	b.back()
	b.awaitAt(note, 0, 0)
	b.see("evacuated")

	x, y = b.centreOf("#map")
	b.swipe(x, y+80, 0, 0)
	b.awaitAt(note, 0, -80)
	b.tap("Write about this spot")
	b.fill("#name", "hole")
	b.tap("Save")
	b.see("Saved on two devices", "100\u00a0m\u00a0E")
}

func TestWithoutAPositionTheMapShowsTheItemsAndMovesToTheFirstFix(t *testing.T) {
	ada, _ := newPair(t)
	var hasFix atomic.Bool
	place := regexp.MustCompile(`"place":\s*{[^}]*}`)
	b := openBrowser(t, ada.behindProxy(func(w http.ResponseWriter, r *http.Request, device http.Handler) {
		if r.URL.Path != "/v1/status" || hasFix.Load() {
			device.ServeHTTP(w, r)
			return
		}
		status := httptest.NewRecorder()
		device.ServeHTTP(status, r)
		maps.Copy(w.Header(), status.Header())
		w.Header().Del("Content-Length")
		w.Write(place.ReplaceAll(status.Body.Bytes(), []byte(`"place":null`)))
	})+"/#/map")
	b.see("Nothing to draw yet")
	ada.put("victims", "two people", at(100, 100))
	b.awaitAt(".marker", 0, 0)
	b.see("This device has no position")
	hasFix.Store(true)
	b.awaitAt(".marker", 80, -80)
}

func TestACrowdedMapCanBeSearchedAndAlwaysShowsUrgentItems(t *testing.T) {
	ada, bo := newPair(t)
	hazard := at(150, -100)
	hazard.Urgent = true
	bo.put("gas", "x", hazard)
	bo.put("victims", "x", at(-150, -100))
	ada.learnMany(1500)
	b := ada.open("map")
	b.see("Too many items", "×1000")
	b.awaitAt(`[aria-label="Urgent: gas"]`, 120, 80)
	b.look("crowded")
	b.fill("#search", "victim")
	b.awaitAt(`[aria-label$=": victims"]`, -120, 80)
	b.awaitAt(`[aria-label="Urgent: gas"]`, 120, 80)
	b.seeNo("Too many items")
}
