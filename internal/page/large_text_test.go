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
