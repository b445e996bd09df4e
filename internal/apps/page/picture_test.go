package page_test

import (
	"bytes"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"image"
	"image/color"
	"image/png"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	cdpbrowser "github.com/chromedp/cdproto/browser"
	"github.com/chromedp/cdproto/input"
	"github.com/chromedp/chromedp"
	"github.com/paulmach/orb"
	"github.com/paulmach/orb/maptile"

	"example.com/cairn/client"
	"example.com/cairn/internal/device/api/schema"
	"example.com/cairn/internal/geo/basemap"
	"example.com/cairn/internal/geo/whereabouts"
	"example.com/cairn/internal/lab/showcase"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/store"
	"example.com/cairn/internal/testing/crewtest"
)

// atStart opens the map where the devices start, with 0.8 px to a metre.
const atStart = "map?at=53.54,9.98"

const destroyed, undamaged, water = "#8b0000", "#d3f2c9", "#b9d7ea"

// house is a square feature whose middle lies so many metres from where the devices start.
func house(east, north, sideM float64, properties string) string {
	var corners [][2]float64
	for _, c := range [][2]float64{{-1, -1}, {1, -1}, {1, 1}, {-1, 1}, {-1, -1}} {
		lat, lon := start.Moved(east+c[0]*sideM/2, north+c[1]*sideM/2).Degrees()
		corners = append(corners, [2]float64{lon, lat})
	}
	return fmt.Sprintf(`{"type":"Feature","properties":{%s},"geometry":{"type":"Polygon","coordinates":[%s]}}`, properties, must(json.Marshal(corners)))
}

func layerOf(features ...string) string {
	return `{"type":"FeatureCollection","features":[` + strings.Join(features, ",") + "]}"
}

// save is put for tests in which devices come and go: it waits until the write is saved.
func (m member) save(name, body string, options client.WriteOptions) {
	m.t.Helper()
	options.Queue = true
	must(m.Put(m.t.Context(), name, []byte(body), options))
	m.awaitOutbox(func(writes []client.QueuedWrite) bool { return len(writes) == 0 })
}

// seeColour waits until the map has a colour so many pixels right of and below its middle.
func (b browser) seeColour(right, down int, colour string) {
	b.t.Helper()
	b.await(fmt.Sprintf(`((canvas) => canvas && "#" + [...canvas.getContext("2d").getImageData(canvas.width / 2 + %d, canvas.height / 2 + %d, 1, 1).data]
		.slice(0, 3).map((n) => n.toString(16).padStart(2, "0")).join("") === %q)(document.querySelector("#map canvas"))`, right, down, colour))
}

func (b browser) seeGone(selector string) {
	b.t.Helper()
	b.await(fmt.Sprintf("!document.querySelector(%q)", selector))
}

func (b browser) touch(kind input.DispatchTouchEventType, points ...*input.TouchPoint) {
	must(chromedp.Call(b.ctx, input.DispatchTouchEvent, input.DispatchTouchEventParams{Type: kind, TouchPoints: append([]*input.TouchPoint{}, points...)}))
}

// tapMap taps so many pixels from the map's middle. The page's notices come and go, so it is the page that works out where that is.
func (b browser) tapMap(right, down int) {
	b.await(fmt.Sprintf(`((map, {x, y, width, height} = map.getBoundingClientRect()) => ["pointerdown", "pointerup"].map((kind) =>
		map.dispatchEvent(new PointerEvent(kind, {isPrimary: true, clientX: x + width / 2 + %d, clientY: y + height / 2 + %d}))))(document.querySelector("#map"))`, right, down))
}

func TestLayersAreDrawnAndGroundThatIsNotKnownLooksSo(t *testing.T) {
	add := newCrew(t)
	ada, bo, cy := add("ada", 0), add("bo", 0), add("cy", 0)
	ada.save("west", layerOf(house(-100, 0, 40, `"name":"<b>School","damage":"No damage"`), house(-100, 100, 40, `"fill":"#0000ff","fill-opacity":1,"damage":"major"`)), client.WriteOptions{})
	b := cy.open(atStart)
	b.seeColour(-80, 0, undamaged)
	b.seeColour(-80, -80, "#0000ff")
	b.seeGone(".zone, .marker")

	// Cy is away when the school falls and the east is surveyed, and hears only the news of that.
	cy.Stop()
	cy.MoveTo(1)
	ada.save("west", layerOf(house(-100, 0, 100, `"name":"<b>School","damage":"Destroyed"`)), client.WriteOptions{})
	bo.save("east", layerOf(house(100, 0, 120, `"grading":"Completely Destroyed"`)), client.WriteOptions{})
	for _, it := range []client.Item{must(ada.Entry(t.Context(), "ada", "west")), must(bo.Entry(t.Context(), "bo", "east"))} {
		cy.LearnAll(listingOf(it))
	}
	cy.Start()
	b.awaitAt(".zone.unknown", 80, 0)
	b.awaitAt(".zone.old", -80, -31) // around both versions
	b.await(`document.querySelector(".zone.unknown")?.innerText === "Out of reach" && document.querySelector(".zone.old")?.innerText === "Outdated"`)
	b.look("ground-not-known")
	b.tapMap(-80, 0)
	b.await(`/<b>School[^]*No damage seen[^]*Outdated[^]*west · ada/.test(document.querySelector("#features").innerText)`)

	cy.MoveTo(0)
	b.seeColour(0, 0, destroyed)
	b.seeColour(160, 0, destroyed)
	b.seeGone(".zone")
	b.await(`/<b>School[^]*Destroyed[^]*west · ada · \d+.(s|min).ago/.test(document.querySelector("#features").innerText)`)

	bo.save("east", layerOf(house(100, 0, 120, ""))[:80], client.WriteOptions{})
	b.see("This layer is broken")
	b.awaitAt(".zone.unknown", 160, 0)
	b.seeColour(0, 0, destroyed)
}

func listingOf(it client.Item) store.Listing {
	return store.Listing{Owner: it.Owner, Name: it.Name, Version: item.Version(it.Version), Size: it.Bytes, Place: whereabouts.FromDegrees(it.Place, it.Extent)}
}

func TestATaskForcesPictureCanBeRead(t *testing.T) {
	ada, bo := newPair(t)
	if err := showcase.Write(t.Context(), start, []*client.Client{ada.Client, bo.Client}); err != nil {
		t.Fatal(err)
	}
	b := ada.open(atStart + "&only=picture")
	b.see("A made-up town", "32U\u00a0NE\u00a064943\u00a032790", "Destroyed", "4 evacuated", "2 found")
	b.seeGone(".zone")
	b.look("picture")
	b.fill("#position", "32u ne 6494 3249\r")
	b.see("32U\u00a0NE\u00a064945\u00a032495")
	b.seeColour(0, 40, water)
	b.fill("#position", "32U NE 6494 324\r")
	b.see("as many digits")

	b.tap("Board")
	b.await(`/Reported\t3\t3\t–\nFound\t2\t2\t–\nExtricated\t1\t–\t1\nEvacuated\t5\t4\t1/.test(document.querySelector("table")?.innerText)`)
	b.look("board")
}

func TestABasemapOfPicturesIsKnownByItsContent(t *testing.T) {
	ada, _ := newPair(t)
	picture, tile := image.NewPaletted(image.Rect(0, 0, 8, 8), color.Palette{color.RGBA{1, 2, 3, 255}}), maptile.At(orb.Point{9.98, 53.54}, 15)
	var file bytes.Buffer
	if err := png.Encode(&file, picture); err != nil {
		t.Fatal(err)
	}
	bound := tile.Bound()
	about := schema.Basemap{Extent: schema.Extent{South: bound.Bottom(), West: bound.Left(), North: bound.Top(), East: bound.Right()}, MinZoom: 15, MaxZoom: 15}
	ada.save("aerial", string(basemap.Pack(about, map[maptile.Tile][]byte{tile: file.Bytes()})), client.WriteOptions{})
	ada.open(atStart).seeColour(0, 0, "#010203")
}

func TestADragOfFiveThousandBuildingsPaintsNoneOfThem(t *testing.T) {
	ada, _ := newPair(t)
	for row := range 5 {
		var houses []string
		for i := range 1000 {
			houses = append(houses, house(float64(i%100*4-200), float64(row*40+i/100*4-100), 3.9, `"damage":"destroyed"`))
		}
		ada.save(fmt.Sprint("row", row), layerOf(houses...), client.WriteOptions{})
	}
	b := ada.open(atStart)
	b.see("Destroyed")
	b.seeGone(".zone")
	b.stopRefreshing()
	// One script, so that nothing else can come between its steps.
	got := must(chromedp.Run(b.ctx, chromedp.Evaluate[struct{ Dragging, After, DragMs, PaintMs float64 }](`(() => {
		const [map, pen] = [document.querySelector("#map"), document.querySelector("#map canvas").getContext("2d")];
		let fills = 0;
		pen.fill = (...args) => (fills++, CanvasRenderingContext2D.prototype.fill.apply(pen, args));
		map.setPointerCapture = () => {};
		const send = (kind, clientX) => map.dispatchEvent(new PointerEvent(kind, {isPrimary: true, buttons: 1, clientX}));
		const began = performance.now();
		for (let x = 0; x <= 100; x++) send(x ? "pointermove" : "pointerdown", x);
		const [Dragging, dragged] = [fills, performance.now()];
		send("pointerup", 100);
		pen.getImageData(0, 0, 1, 1);
		return {Dragging, After: fills, DragMs: dragged - began, PaintMs: performance.now() - dragged};
	})()`)))
	if t.Logf("%+v", got); got.Dragging != 0 || got.After != 5000 {
		t.Error("the drag must paint nothing, and its end every building once")
	}
	x, y := b.centreOf("#map")
	b.touch("touchStart", &input.TouchPoint{X: x - 20, Y: y, ID: new(0.0)}, &input.TouchPoint{X: x + 20, Y: y, ID: new(1.0)})
	b.touch("touchMove", &input.TouchPoint{X: x - 20, Y: y, ID: new(0.0)}, &input.TouchPoint{X: x + 60, Y: y, ID: new(1.0)})
	b.touch("touchEnd")
	b.see("squares of 50")
}

func TestRealMapsAreDrawn(t *testing.T) {
	ada, _ := newPair(t)
	for _, sample := range []struct{ file, at, credit, colour string }{
		{"firenze-centre.pmtiles", "43.7687,11.2513", "OpenStreetMap", water}, {"amatrice-damage.geojson", "42.6289,13.2895", "Destroyed", ""},
	} {
		file, err := os.ReadFile("../../../../shared/samples/" + sample.file)
		if err != nil {
			t.Skip("needs the samples:", err)
		}
		ada.save(sample.file, string(file), client.WriteOptions{})
		b := ada.open("map?at=" + sample.at)
		if b.see(sample.credit); sample.colour != "" {
			b.seeColour(0, 0, sample.colour)
		}
		b.look(sample.file)
	}
}

func TestALargeLayerIsAttachedAndShowsHowFarItHasCome(t *testing.T) {
	ada, bo := newPair(t)
	b := ada.open("write")
	b.fill("#name", "flood")
	// Its address is longer than a browser follows, and little of it has to cross the air.
	file := []byte(layerOf(house(100, 0, 100, `"damage":"destroyed"`)) + strings.Repeat(" ", 2_500_000))
	b.chooseFile("flood.geojson", file)
	b.tap("Save")
	b.see("Saved on two devices")
	downloads := t.TempDir()
	must(chromedp.Call(b.ctx, cdpbrowser.SetDownloadBehavior, cdpbrowser.SetDownloadBehaviorParams{Behavior: "allow", DownloadPath: downloads}))
	b.tap("Download (2.5\u00a0MB)")
	for giveUp, got := time.Now().Add(patience), []byte(nil); !bytes.Equal(got, file); time.Sleep(50 * time.Millisecond) {
		if got, _ = os.ReadFile(downloads + "/flood"); time.Now().After(giveUp) {
			t.Fatalf("the download has %d bytes", len(got))
		}
	}
	bo.open(atStart).seeColour(80, 0, destroyed)

	// A real transfer would be over before the page had looked.
	bo.Stop()
	bo.Learn("cy", "ortho", 1, 4_000_000)
	bo.Start()
	b = openBrowser(t, bo.behindProxy(func(w http.ResponseWriter, r *http.Request, device http.Handler) {
		if r.URL.Path != "/v1/transfers" {
			device.ServeHTTP(w, r)
			return
		}
		w.Header().Set(schema.HeaderIncident, "any")
		json.NewEncoder(w).Encode(schema.Transfers{Transfers: []schema.Transfer{{Owner: "cy", Name: "ortho", Bytes: 4_000_000, DoneBytes: 1_000_000, LeftMs: 30_000}}})
	})+"/#/item?owner=cy&name=ortho")
	b.see("1.0\u00a0MB of 4.0\u00a0MB here", "About 30\u00a0s more")
}

func TestCrewsThatWereApartSeeTheirDisagreementAndSettleIt(t *testing.T) {
	add := newCrew(t)
	ada, bo, cy, di := add("ada", 0), add("bo", 0), add("cy", 0), add("di", 0)
	crewtest.AwaitNeighbour(ada.Device, bo.Device, cy.Device, di.Device)
	b := ada.open("board")
	b.tap("New victim")
	b.fill("#name", "7")
	b.fill("#people", "2")
	b.fill("#sector", "b")
	b.fill("#note", "=1+1 <b>cellar")
	b.tap("immediate")
	b.fill("#position", "32U NE 6494 328")
	b.tap("Save")
	b.see("Not saved")
	b.fill("#position", "32U NE 6494 3289")
	b.seePressed("10")
	b.reload()
	b.seeValue("#note", "=1+1 <b>cellar")
	b.look("record-form")
	b.tap("Save")
	b.see("Saved on two devices", "Reported", "32U\u00a0NE\u00a064945\u00a032895")
	other := cy.open("board")
	other.tap("Victim 7")
	other.see("=1+1 <b>cellar")

	cy.MoveTo(1)
	di.MoveTo(1)
	other.tap("Evacuated")
	other.tap("Save")
	// Two ages may each be 2 s off.
	other.await(`/Written\s+([5-9]|\d\d+).s.ago|min.ago/.test(document.body.innerText)`)
	b.tap("Found")
	b.tap("Save")
	b.see("Follow-up to")
	b.tap("Board")
	b.seeInOrder("Found\t2\t2", "Victim 7")
	b.seeNo("isputed")

	cy.MoveTo(0)
	di.MoveTo(0)
	b.see("1 record disputed", "Found\t2\t2")
	b.tap("Map")
	b.awaitAt(`[aria-label="Victim 7: found?"]`, 0, -84)
	other.tap("Board")
	other.tap("Victim 7")
	other.seeInOrder("Found", "says ada", "2 reports disagree", "Evacuated, said cy")
	other.look("disputed")
	other.tap("Extricated")
	other.tap("Save")
	b.awaitAt(`[aria-label="Victim 7: extricated"]`, 0, -84)

	// A correction of the record does not bring its first status back.
	b.tap("Board")
	b.tap("Victim 7")
	b.tap("Edit")
	b.seeValue("#people", "2")
	b.fill("#people", "3")
	b.tap("Save")
	b.see("Before the last edit")
	b.tap("Board")
	b.see("Extricated\t3\t3")
	exported := must(http.Get(must(chromedp.Run(b.ctx, chromedp.Evaluate[string](`document.querySelector("a[download]").href`)))))
	defer exported.Body.Close()
	if rows := must(csv.NewReader(exported.Body).ReadAll()); len(rows) != 2 || rows[1][4] != "extricated" || !slices.Contains(rows[1], "'=1+1 <b>cellar") {
		t.Errorf("the export is %q", rows)
	}
}

func TestTheBoardHasWhatWaitsAndSaysWhatItCannotReach(t *testing.T) {
	ada := newCrew(t)("ada", 0)
	ada.Stop()
	ada.Learn("bo", "records/victim/far", 1, 100)
	ada.Start()
	b := ada.open("record?kind=victim")
	b.fill("#people", "4")
	b.tap("Save")
	b.see("On this device only")
	b.tap("Found")
	b.tap("Save")
	b.see("Follow-up to")
	b.tap("Board")
	b.see("1 record could not be read", "Unknown\t≥1", "Found\t4", "Details out of reach", "In your outbox")
	b.look("board-unreached")
}

func TestAVictimWhoseRecordIsDeletedStaysUntilSomebodyCancelsIt(t *testing.T) {
	ada, bo := newPair(t)
	there := client.WriteOptions{Place: &client.Place{Lat: 53.54, Lon: 9.98}}
	ada.save("Records/Victim/7", "{}", there)
	bo.save("Records/Victim/7/@ada/found", "", there)
	must(ada.Delete(t.Context(), "Records/Victim/7", client.WriteOptions{Wait: patience}))
	b := bo.open(atStart)
	b.awaitAt(`[aria-label="Victim 7: found?"]`, 0, 0)
	b.tap("Board")
	b.see("1 record disputed", "Found\t≥1", "Deleted by its owner")
	b.tap("Victim 7")
	b.seeInOrder("Found", "says bo", "Deleted, said ada")
	b.look("deleted-victim")
	b.tap("Cancelled")
	b.tap("Save")
	b.see("Follow-up to")
	b.tap("Board")
	b.see("knows of no victim")
}

func TestATAKShapeIsDrawnUntilAnotherDeviceDeletesIt(t *testing.T) {
	ada, bo := newPair(t)
	ada.save("tak/ring", `<event type="u-d-c-c"><point lat="53.54" lon="9.98"/><detail><shape><ellipse major="100" minor="100"/></shape>
		<strokeColor value="-65281"/><strokeWeight value="6"/><contact callsign="Keep out"/></detail></event>`, client.WriteOptions{Type: schema.EventTypeAt(time.Unix(1, 0))})
	b := bo.open(atStart)
	b.seeColour(80, 0, "#ff00ff")
	b.see("Keep out")
	b.look("tak-shape")
	ada.save("tak/help", `<event type="b-a-o-tbl"><point lat="53.54" lon="9.98"/></event>`, client.WriteOptions{Type: schema.EventTypeAt(time.Unix(1, 0)), Urgent: true})
	b.await(`Boolean(document.querySelector(".marker"))`)
	bo.save("tak/help", `<event type="b-a-o-can"/>`, client.WriteOptions{Type: schema.EventTypeAt(time.Unix(2, 0)), Urgent: true})
	bo.save("tak/ring", `<event type="t-x-d-d"/>`, client.WriteOptions{Type: schema.EventTypeAt(time.Unix(2, 0))})
	b.seeGone("#features .card, .marker")
}

func TestAMergeShowsWhereAnotherCrewIsAndItsBattery(t *testing.T) {
	add := newCrew(t)
	ada, bo := add("ada", 0), add("bo", 1)
	bo.StandAt(0, 300)
	must(0, bo.TellBattery(t.Context(), client.Battery{Percent: new(80)}))
	b := ada.open("device")
	b.see("Incident")
	b.seeNo("battery")
	bo.MoveTo(0)
	b.see("300\u00a0m\u00a0N", "battery\u00a080%")
}
