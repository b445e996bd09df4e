package livemap

import (
	"testing"

	"github.com/chromedp/chromedp"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/lab/browsertest"
)

func TestPageShowsHoldersKillsADeviceAndEndsInTheReport(t *testing.T) {
	s := chain(t)
	tab := browsertest.Open(t, s.URL)
	tab.Await(`document.querySelector("#items tr:last-child")?.onclick()`)
	tab.Await(`document.querySelector("#item-holders").textContent.includes("owner: d000")`)
	tab.Await(`document.querySelector("#item-name").textContent == "d000/` + markup + `" && !document.querySelector("img")`)

	// One failed poll must not end the page.
	tab.Await(`(real => window.fetch = () => (window.fetch = real, Promise.reject(new Error("lost"))))(window.fetch)`)
	tab.Await(`!document.querySelector("#lost").hidden`)
	tab.Await(`document.querySelector("#lost").hidden`)
	s.Holds(2, 1, core.Holding{Version: 7, State: core.Serving})
	tab.Await(`document.querySelector("#items mark")?.textContent == "2 versions"`)

	// The far device is half a rim from the map's right edge, half way up.
	at, err := chromedp.Run(tab.Context, chromedp.Evaluate[[]float64](`(box => [box.left + box.width * 978.75 / 1057.5, box.top + box.height / 2])
		(document.querySelector("#map").getBoundingClientRect())`))
	if err != nil {
		t.Fatal(err)
	}
	tab.Do(chromedp.MouseClickXY(at[0], at[1]), chromedp.Click("#device-switch"))
	tab.Await(`document.querySelector("#up").textContent == "3 of 4" && document.querySelector("#islands").textContent == "1"`)

	s.mu.Lock()
	s.finished = true
	s.mu.Unlock()
	tab.Do(chromedp.WaitVisible("#verdict"))
}
