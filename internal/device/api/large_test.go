package api

import (
	"encoding/binary"
	"errors"
	"io"
	"math/rand/v2"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/iotest"

	"example.com/cairn/internal/device/api/schema"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/testing/knownbug"
)

func noise(seed byte, size int) string {
	body := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(body)
	return string(body)
}

func TestALargeBodyIsReadWholeOrInRangesOfOneVersion(t *testing.T) {
	t.Parallel()
	adaEnd, boEnd := newCable()
	adaEnd.plugged.Store(true)
	ada, _ := runDevice(t, "ada", adaEnd)
	bo, _ := runDevice(t, "bo", boEnd)
	first, second := noise(1, 400_000), noise(2, 300_000)
	saved := ada.want(201, "PUT /v1/items/me/map?wait=2m", first, "Content-Type: application/vnd.pmtiles", "Idempotency-Key: k", "Cairn-Repeat-After-Ms: 0", "Cairn-Preview: /9j/4AAQ")
	if again := ada.want(201, "PUT /v1/items/me/map?wait=2m", first, "Content-Type: application/vnd.pmtiles", "Idempotency-Key: k"); again.Body.String() != saved.Body.String() {
		t.Errorf("a repeat without the preview got %s after %s", again.Body, saved.Body)
	}
	ada.want(400, "PUT /v1/items/me/map", first, "Cairn-Preview: bm8gSlBFRw==")
	if got := bo.want(200, "GET /v1/items/ada/map?wait=2m&min=0&preview=ok", ""); got.Body.String() != "\xff\xd8\xff\xe0\x00\x10" || got.Header().Get("Content-Type") != "image/jpeg" {
		t.Errorf("a preview of %d bytes with %v", got.Body.Len(), got.Header())
	}
	got := bo.want(200, "GET /v1/items/ada/map?wait=2m&min=0", "")
	if got.Body.String() != first || got.Header().Get("Content-Type") != "application/vnd.pmtiles" || got.Header().Get("Accept-Ranges") != "bytes" {
		t.Fatalf("read %d bytes with %v", got.Body.Len(), got.Header())
	}
	tag := got.Header().Get("ETag")
	for ranges, want := range map[string]string{"0-126": first[:127], "30000-299999": first[30_000:300_000], "399990-": first[399_990:], "-5": first[399_995:], "399999-900000": first[399_999:]} {
		if got := bo.want(206, "GET /v1/items/ada/map", "", "Range: bytes="+ranges, "If-Range: "+tag); got.Body.String() != want {
			t.Errorf("%s: %d bytes as %s", ranges, got.Body.Len(), got.Header().Get("Content-Range"))
		}
	}
	if got := bo.want(416, "GET /v1/items/ada/map", "", "Range: bytes=400000-"); got.Header().Get("Content-Range") != "bytes */400000" {
		t.Error(got.Header())
	}
	if items := decode[schema.Listing](bo.want(200, "GET /v1/items", "")).Items; len(items) != 1 || items[0].Bytes != len(first) {
		t.Errorf("listed %+v", items)
	}

	ada.want(200, "PUT /v1/items/me/map?wait=2m", second)
	if got := ada.want(200, "GET /v1/items/me/map", "", "Range: bytes=100-199", "If-Range: "+tag); got.Body.String() != second {
		t.Errorf("a range of an old version was answered with %d bytes", got.Body.Len())
	}
	ada.want(204, "GET /v1/items/me/map?preview=ok", "")
	if moving := decode[schema.Transfers](ada.want(200, "GET /v1/transfers", "")).Transfers; len(moving) != 0 {
		t.Errorf("still moving: %+v", moving)
	}
}

func TestAnUploadThatIsTooLargeOrCutOffSavesNothing(t *testing.T) {
	t.Parallel()
	r := loneDevice(t)
	broken := iotest.ErrReader(errors.New("the cable was pulled"))
	for _, c := range []struct {
		stated, status int
		body           io.Reader
	}{
		{item.MaxLargeBytes + 1, 413, broken}, // to read it would be a 400
		{900_000, 400, io.MultiReader(strings.NewReader(noise(1, 600_000)), broken)},
		{900_000, 400, io.MultiReader(strings.NewReader(noise(1, 600_000)), iotest.ErrReader(io.ErrUnexpectedEOF))},
	} {
		request, answer := httptest.NewRequest("PUT", "http://"+schema.DefaultAddress+"/v1/items/me/photo?queue=ok&wait=0", c.body), httptest.NewRecorder()
		request.ContentLength = int64(c.stated)
		if r.server.ServeHTTP(answer, request); answer.Code != c.status {
			t.Errorf("status %d, want %d: %s", answer.Code, c.status, answer.Body)
		}
	}
	if queued := decode[schema.Outbox](r.want(200, "GET /v1/outbox", "")).Writes; len(queued) != 0 {
		t.Errorf("queued %+v", queued)
	}
}

func TestADatabaseThatMayLackItsLogIsRefusedUnlessItsClientHasChecked(t *testing.T) { // bug 1610
	r := loneDevice(t)
	for _, size := range []int{4096, 400_000} {
		const put = "PUT /v1/items/me/triage?queue=ok&wait=0"
		withLog, without := schema.DatabaseMagic+"\x10\x00\x02\x02"+noise(1, size), schema.DatabaseMagic+"\x10\x00\x01\x01"+noise(1, size)
		if e := decode[schema.Error](r.want(400, put, withLog)); e.Reason != schema.ReasonDatabaseLog {
			t.Errorf("it gets %+v", e)
		}
		r.want(202, put, withLog, "Cairn-Database-Closed: true")
		r.want(202, put, without)
	}
}

// database has a rollback journal, and a header that gives so many pages of 4,096 bytes.
func database(pages uint32, size int) string {
	header := append([]byte(schema.DatabaseMagic), 0x10, 0, 1, 1, 0, 64, 32, 32, 0, 0, 0, 0)
	header = binary.BigEndian.AppendUint32(header, pages)
	return string(header) + strings.Repeat("\x00", 100-len(header)) + noise(1, size-100)
}

func TestADatabaseThatACrashHasLeftHalfGrownIsRefused(t *testing.T) { // bug 1610
	r := loneDevice(t)
	for _, pages := range []uint32{3, 100} {
		const put = "PUT /v1/items/me/triage?queue=ok&wait=0"
		size := int(pages) * 4096
		for _, torn := range []string{database(pages-1, size), database(pages+1, size)} {
			if e := decode[schema.Error](r.want(400, put, torn)); e.Reason != schema.ReasonDatabaseLog {
				t.Errorf("it gets %+v", e)
			}
			r.want(202, put, torn, "Cairn-Database-Closed: true")
		}
		r.want(202, put, database(pages, size))
		r.want(202, put, database(0, size)) // as SQLite before 3.7 has written it
	}
}

// The second page is from after the edit, and the third from before it.
func TestADatabaseThatACrashHasLeftHalfEditedInPlaceIsRefused(t *testing.T) {
	r, before := loneDevice(t), database(3, 3*4096)
	got := r.call("PUT /v1/items/me/triage?queue=ok&wait=0", before[:4096]+noise(2, 4096)+before[2*4096:])
	if judge := knownbug.Always(t, 1610, "^it gets 202$"); got.Code != 400 {
		judge.Errorf("it gets %d", got.Code)
	}
}
