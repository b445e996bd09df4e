package page_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/cdproto/page"
	"github.com/chromedp/cdproto/runtime"
	"github.com/chromedp/chromedp"

	"example.com/cairn/internal/lab/browsertest"
	"example.com/cairn/internal/testing/longtest"
)

// patience only keeps a broken test from hanging.
const patience = 2 * time.Minute

// plainHost is a name for loopback that the browser does not take for a secure one.
const plainHost = "device.test"

const phoneWidth, phoneHeight = 360, 740

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// browser is a phone's, in a person's hands: it finds things by the words on the screen.
type browser struct {
	t        *testing.T
	ctx      context.Context
	closeTab func()
}

func needLong(t *testing.T) {
	longtest.Only(t, "needs Chromium")
	t.Parallel()
}

func openBrowser(t *testing.T, url string) browser {
	ctx := browsertest.Browser(context.Background(), t, chromedp.Flag("no-sandbox", os.Geteuid() == 0), chromedp.Flag("disable-component-update", true),
		chromedp.Flag("host-resolver-rules", "MAP "+plainHost+" 127.0.0.1"))
	return browser{t: t, ctx: ctx}.openTab(url)
}

// openTab opens another tab of the same browser. Closing the first would end the browser.
func (b browser) openTab(url string) browser {
	t := b.t
	ctx, closeTab := chromedp.NewContext(b.ctx)
	t.Cleanup(closeTab)
	if err := chromedp.Do(ctx, chromedp.EmulateViewport(phoneWidth, phoneHeight)); err != nil {
		t.Fatal(err)
	}
	dialogs, exceptions := chromedp.Events(ctx, page.JavascriptDialogOpening), chromedp.Events(ctx, runtime.ExceptionThrown)
	go func() {
		for _, err := range dialogs {
			if err == nil {
				_, _ = chromedp.Call(ctx, page.HandleJavaScriptDialog, page.HandleJavaScriptDialogParams{Accept: true}) // a dialog that stays fails the next step
			}
		}
	}()
	go func() {
		for thrown, err := range exceptions {
			if err == nil {
				t.Errorf("the page threw %v", thrown.ExceptionDetails)
			}
		}
	}()
	b = browser{t, ctx, closeTab}
	b.do("open "+url, chromedp.Navigate(url))
	return b
}

func (b browser) do(what string, steps ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	ctx, cancel := context.WithTimeout(b.ctx, patience)
	defer cancel()
	if err := chromedp.Do(ctx, steps...); err != nil {
		screen, _ := chromedp.Run(b.ctx, chromedp.Evaluate[string]("document.body.innerText"))
		b.t.Fatalf("%s: %v; the screen has:\n%s", what, err, screen)
	}
}

func (b browser) holds(condition string) bool {
	return must(chromedp.Run(b.ctx, chromedp.Evaluate[bool]("Boolean("+condition+")")))
}

func (b browser) await(condition string) {
	b.t.Helper()
	b.do("await "+condition, chromedp.Func(func(ctx context.Context, _ *chromedp.Target) error {
		for ctx.Err() == nil && !b.holds(condition) {
			time.Sleep(50 * time.Millisecond)
		}
		return ctx.Err()
	}))
}

func showing(text string) string { return fmt.Sprintf("document.body.innerText.includes(%q)", text) }

func (b browser) see(texts ...string) {
	b.t.Helper()
	for _, text := range texts {
		b.await(showing(text))
	}
}

func (b browser) seeNo(text string) {
	b.t.Helper()
	if b.holds(showing(text)) {
		b.t.Errorf("the screen has %q", text)
	}
}

func (b browser) seeNoVersionNumber() {
	b.t.Helper()
	if b.holds(`/\d{12}/.test(document.body.innerText)`) {
		b.t.Error("the screen has a version number")
	}
}

// seeInOrder waits until the texts stand one above the other.
func (b browser) seeInOrder(texts ...string) {
	b.t.Helper()
	for i, text := range texts {
		texts[i] = regexp.QuoteMeta(text)
	}
	b.await(fmt.Sprintf("new RegExp(%q).test(document.body.innerText)", strings.Join(texts, "[^]*")))
}

func (b browser) seeValue(field, text string) {
	b.t.Helper()
	b.await(fmt.Sprintf("document.querySelector(%q)?.value === %q", field, text))
}

func (b browser) seePressed(label string) {
	b.t.Helper()
	b.await(fmt.Sprintf(`[...document.querySelectorAll("[aria-pressed=true]")].some((e) => e.innerText.startsWith(%q))`, label))
}

func (b browser) reload() { b.do("reload", chromedp.Reload()) }

// stopRefreshing keeps the screen as it is between two refreshes.
func (b browser) stopRefreshing() {
	b.await(`Object.defineProperty(document, "hidden", {value: true})`)
}

func (b browser) back() { b.await("(history.back(), true)") }

// tap clicks the first link or button that starts with label.
func (b browser) tap(label string) {
	b.t.Helper()
	b.await(fmt.Sprintf(`((target) => (target?.click(), target))(
		[...document.querySelectorAll("a, button, summary")].find((e) => e.innerText.startsWith(%q) && !e.matches(":disabled")))`, label))
}

func (b browser) fill(field, text string) {
	b.t.Helper()
	b.await(fmt.Sprintf(`((field) => (field?.focus(), field?.select(), field))(document.querySelector(%q))`, field))
	b.do("type in "+field, chromedp.KeyEvent(text))
}

// look checks that the view fits a phone and a gloved finger. With go test -artifacts it keeps screenshots.
func (b browser) look(name string) {
	b.t.Helper()
	if b.holds("document.documentElement.scrollWidth > innerWidth") {
		b.t.Errorf("%s is wider than a phone", name)
	}
	const tooSmall = `[...document.querySelectorAll("button, .button, .row, nav a, input, select")]
		.filter((e) => e.checkVisibility() && (e.offsetHeight < 48 || e.offsetWidth < 48 && e.type !== "checkbox")).map((e) => e.outerHTML).join()`
	if small := must(chromedp.Run(b.ctx, chromedp.Evaluate[string](tooSmall))); small != "" {
		b.t.Errorf("%s has controls under 48 px: %s", name, small)
	}
	for _, screen := range [][2]int64{{1280, 800}, {phoneWidth, phoneHeight}} {
		b.do("resize", chromedp.EmulateViewport(screen[0], screen[1]))
		b.screenshot(fmt.Sprintf("%s-%d", name, screen[0]))
	}
}

func (b browser) screenshot(name string) {
	b.t.Helper()
	if err := os.WriteFile(filepath.Join(b.t.ArtifactDir(), name+".png"), must(chromedp.Run(b.ctx, chromedp.CaptureScreenshot())), 0o600); err != nil {
		b.t.Fatal(err)
	}
}
