package page_test

import (
	"bytes"
	"image"
	"image/jpeg"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"example.com/cairn/client"
)

func TestALargePhotoShowsItsPreviewUntilItHasCome(t *testing.T) {
	ada, _ := newPair(t)
	var small, photo bytes.Buffer
	must(0, jpeg.Encode(&small, image.NewGray(image.Rect(0, 0, 80, 60)), nil))
	must(0, jpeg.Encode(&photo, image.NewGray(image.Rect(0, 0, 800, 600)), nil))
	ada.put("photo", photo.String()+string(make([]byte, 300_000)), client.WriteOptions{Type: "image/jpeg", Preview: small.Bytes(), Wait: patience})
	var come atomic.Bool
	b := openBrowser(t, ada.behindProxy(func(w http.ResponseWriter, r *http.Request, device http.Handler) {
		if !come.Load() && strings.HasPrefix(r.URL.Path, "/v1/items/") && !r.URL.Query().Has("preview") {
			w.WriteHeader(http.StatusBadGateway)
			return
		} else if !come.Load() && r.URL.Path == "/v1/transfers" {
			rewrite(w, r, device, `"transfers":.*]`, `"transfers":[{"owner":"ada","name":"photo","bytes":300000,"done_bytes":100000}]`)
			return
		} else if !come.Load() && r.URL.Path == "/v1/items" {
			rewrite(w, r, device, `"held":true`, `"held":false`)
			return
		}
		device.ServeHTTP(w, r)
	})+"/#/item?owner=ada&name=photo")
	b.see("A preview", "KB here")
	b.await(`document.querySelector(".picture img")?.naturalWidth === 80`)
	b.look("large-coming")
	b.seeNo("Cannot be read")
	come.Store(true)
	b.seePhoto()
	b.seeNo("A preview")
}
