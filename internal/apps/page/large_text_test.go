package page_test

import (
	"testing"

	"github.com/chromedp/chromedp"
)

func TestLargeTextStaysOnTheScreen(t *testing.T) {
	ada, _ := newPair(t)
	ada.put("block7/victims", "two people", at(0, 50))
	b := ada.open("items")
	// A value that is squeezed to a letter or two a line is as unreadable as one beyond the edge.
	const unreadable = `[...document.querySelectorAll("body *:not(#map, #map *)")].filter((e) => ((box) =>
		box.right > innerWidth + 1 || e.matches("dd") && box.width < innerWidth / 3)(e.getBoundingClientRect())).map((e) => e.innerText).join()`
	for _, way := range []string{"zoomed", "doubled"} {
		for _, view := range [][2]string{{"Items", "Held here"}, {"block7", "Owner"}, {"Map", "North"}, {"Board", "New victim"}, {"Write", "Place"}, {"Ready", "crew"}, {"Device", "Incident"}} {
			if way == "zoomed" {
				b.do("zoom", chromedp.EmulateViewport(phoneWidth/2, phoneHeight/2))
			} else {
				b.do("zoom out", chromedp.EmulateViewport(phoneWidth, phoneHeight))
				b.await(`document.documentElement.style.fontSize = "36px"`)
			}
			b.tap(view[0])
			b.see(view[1])
			if lost := must(chromedp.Run(b.ctx, chromedp.Evaluate[string](unreadable))); lost != "" {
				t.Errorf("%s, %s loses %q", way, view[0], lost)
			}
		}
		b.await(`(document.querySelector("dl").scrollIntoView(), true)`)
		b.screenshot(way)
	}
}

func TestTheTabsStayOnTheScreenWhateverTheirFont(t *testing.T) {
	b := newCrew(t)("ada", 0).open("device")
	b.see("Incident")
	if !b.holds(`document.querySelector("nav").offsetHeight < 80`) {
		t.Error("the tabs take two rows")
	}
	// A browser's least font size overrules the page's.
	b.await(`(document.querySelectorAll("nav a").forEach((tab) => (tab.style.fontSize = "24px")), true)`)
	if b.holds(`[...document.querySelectorAll("nav a")].some((tab) => tab.getBoundingClientRect().right > innerWidth + 1 || tab.scrollWidth > tab.clientWidth + 1)`) {
		t.Error("a tab runs off")
	}
	b.look("large-tabs")
}
