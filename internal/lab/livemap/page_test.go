package livemap

import (
	"context"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"example.com/cairn/internal/longtest"
)

func TestPageShowsHoldersKillsADeviceAndEndsInTheReport(t *testing.T) {
	longtest.Only(t, "needs Chromium")
	s := chain(t)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	ctx, cancel = chromedp.NewExecAllocator(ctx, append(chromedp.DefaultExecAllocatorOptions[:], chromedp.NoSandbox)...)
	defer cancel()
	ctx, cancel = chromedp.NewContext(ctx)
	defer cancel()
	do := func(steps ...chromedp.Action[chromedp.Void]) {
		t.Helper()
		if err := chromedp.Do(ctx, steps...); err != nil {
			t.Fatal(err)
		}
	}
	holds := func(script string) {
		t.Helper()
		if _, err := chromedp.Run(ctx, chromedp.Poll[bool]("Boolean("+script+")")); err != nil {
			t.Fatalf("%s: %v", script, err)
		}
	}

	do(chromedp.EmulateViewport(1400, 900), chromedp.Navigate(s.URL))
	holds(`document.querySelector("#items tr:last-child")?.onclick()`)
	holds(`document.querySelector("#item-holders").textContent.includes("owner: d000")`)
	holds(`document.querySelector("#item-name").textContent == "d000/` + markup + `" && !document.querySelector("img")`)

	// The far device is half a rim from the map's right edge, half way up.
	at, err := chromedp.Run(ctx, chromedp.Evaluate[[]float64](`(box => [box.left + box.width * 978.75 / 1057.5, box.top + box.height / 2])
		(document.querySelector("#map").getBoundingClientRect())`))
	if err != nil {
		t.Fatal(err)
	}
	do(chromedp.MouseClickXY(at[0], at[1]), chromedp.Click("#device-switch"))
	holds(`document.querySelector("#up").textContent == "3 of 4" && document.querySelector("#islands").textContent == "1"`)

	s.mu.Lock()
	s.finished = true
	s.mu.Unlock()
	do(chromedp.WaitVisible("#verdict"))
}
