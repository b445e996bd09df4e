// Package browsertest opens the lab's pages in a real browser, for their tests.
package browsertest

import (
	"context"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"example.com/cairn/internal/testing/longtest"
)

// patience only guards against hangs. A run begins once its folders are synced, which a busy disk holds up.
const patience = 5 * time.Minute

// Tab is a page in Chromium. Its context is for chromedp's own functions.
type Tab struct {
	context.Context
	t *testing.T
}

// Open shows a page until the test ends. It skips a test that is not long.
func Open(t *testing.T, url string) Tab {
	longtest.Only(t, "needs Chromium")
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	t.Cleanup(cancel)
	ctx, cancel = chromedp.NewExecAllocator(ctx, append(chromedp.DefaultExecAllocatorOptions[:], chromedp.NoSandbox)...)
	t.Cleanup(cancel)
	ctx, cancel = chromedp.NewContext(ctx)
	t.Cleanup(cancel)
	tab := Tab{ctx, t}
	tab.Do(chromedp.EmulateViewport(1400, 900), chromedp.Navigate(url))
	return tab
}

// Do takes the steps, or fails the test.
func (tab Tab) Do(steps ...chromedp.Action[chromedp.Void]) {
	tab.t.Helper()
	if err := chromedp.Do(tab.Context, steps...); err != nil {
		tab.t.Fatal(err)
	}
}

// Await runs a JavaScript expression until it is true.
func (tab Tab) Await(script string) {
	tab.t.Helper()
	if _, err := chromedp.Run(tab.Context, chromedp.Poll[bool]("Boolean("+script+")", chromedp.WithPollingTimeout(patience))); err != nil {
		tab.t.Fatalf("%s: %v", script, err)
	}
}
