package page_test

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/chromedp/chromedp"

	"example.com/cairn/client"
	"example.com/cairn/internal/testing/crewtest"
)

// watchBlobs notes the address of the last download, and the digest of what each address stands for.
const watchBlobs = `((create) => {
	HTMLAnchorElement.prototype.click = function () { window.downloaded = this.href };
	URL.createObjectURL = (blob) => {
		const url = create(blob);
		blob.arrayBuffer().then((bytes) => crypto.subtle.digest("SHA-256", bytes))
			.then((sum) => digests[url] = Array.from(new Uint8Array(sum), (byte) => byte.toString(16).padStart(2, "0")).join(""));
		return url;
	};
	return window.digests = {};
})(URL.createObjectURL)`

func TestEverySampleComesOutOfThePageAsItWentIn(t *testing.T) {
	const folder = "../../../../shared/samples/"
	samples := append(must(filepath.Glob(folder+"*.*")), must(filepath.Glob(folder+"*/*.*"))...)
	if len(samples) == 0 {
		t.Skip("needs the samples")
	}
	add := newCrew(t)
	ada, bo, cy := add("ada", 0), add("bo", 0), add("cy", 1)
	crewtest.AwaitNeighbour(ada.Device, bo.Device)
	b := ada.open("")
	for _, sample := range samples {
		b.tap("Write")
		b.fill("#name", filepath.Base(sample))
		b.chooseFile(filepath.Base(sample), must(os.ReadFile(sample)))
		b.saveAndFind(ada, filepath.Base(sample))
	}
	ada.Stop()
	cy.MoveTo(0)
	crewtest.AwaitNeighbour(cy.Device)
	b = b.openTab(cy.URL)
	b.await(watchBlobs)
	for _, sample := range samples {
		name, want := filepath.Base(sample), must(os.ReadFile(sample))
		b.await(fmt.Sprintf(`(window.downloaded = "", location.hash = "#/item?owner=ada&name=%s")`, name))
		b.await(showing(name) + ` && (document.querySelector(".picture img, pre.text") || ` + showing("Download (") + `)`)
		if !bytes.Equal(must(cy.Get(t.Context(), "ada", name, client.ReadOptions{})).Body, want) {
			t.Errorf("%s was saved with other bytes", name)
		}
		if b.holds(`document.querySelector("pre.text")`) {
			if must(chromedp.Run(b.ctx, chromedp.Evaluate[string](`document.querySelector("pre.text").textContent`))) != string(want) {
				t.Errorf("%s is shown with another text", name)
			}
			continue
		}
		if b.holds(showing("Download (")) {
			b.tap("Download")
		}
		b.await(fmt.Sprintf(`digests[window.downloaded || document.querySelector(".picture img")?.src] === "%x"`, sha256.Sum256(want)))
	}
}
