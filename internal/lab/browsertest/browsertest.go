// Package browsertest opens pages in a real browser, for their tests.
package browsertest

import (
	"context"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"example.com/cairn/internal/testing/longtest"
)

// patience only guards against hangs. A run begins once its folders are synced, which a busy disk holds up.
const patience = 5 * time.Minute

// Browser returns a context whose first tab starts Chromium. That ends with the test, and leaves no files.
func Browser(ctx context.Context, t *testing.T, options ...chromedp.ExecAllocatorOption) context.Context {
	// Chromium is killed, so it cannot remove its socket's folder. The path of t.TempDir can be too long for a socket.
	folder, err := os.MkdirTemp("", "browser")
	if err != nil {
		t.Fatal(err)
	}
	ctx, stop := chromedp.NewExecAllocator(ctx, slices.Concat(chromedp.DefaultExecAllocatorOptions[:], options, []chromedp.ExecAllocatorOption{chromedp.Env("TMPDIR=" + folder)})...)
	t.Cleanup(func() {
		stop()
		if err := os.RemoveAll(folder); err != nil {
			t.Log(err)
		}
	})
	return ctx
}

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
	ctx, cancel = chromedp.NewContext(Browser(ctx, t, chromedp.NoSandbox))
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
