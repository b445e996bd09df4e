package api_test

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/device/api/schema"
	"example.com/cairn/internal/testing/crewtest"
	"example.com/cairn/internal/testing/longtest"
	"example.com/cairn/internal/testing/noise"
)

// Bug 1483. The first edit waits for a neighbour, and the kernel has no room for those behind it.
func TestAPipelinedBurstOfLargeEditsIsNoConflict(t *testing.T) {
	t.Parallel()
	longtest.Slow(t)
	check := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	headerOf := func(answer *http.Response, err error) http.Header {
		t.Helper()
		check(err)
		defer answer.Body.Close()
		if body, err := io.ReadAll(answer.Body); err != nil || answer.StatusCode > http.StatusCreated {
			t.Fatalf("%s: %.200s, %v", answer.Status, body, err)
		}
		return answer.Header
	}
	crew := crewtest.New()
	defer crew.Close()
	ada := crew.Add("ada", 0)
	crewtest.AwaitNeighbour(ada, crew.Add("bo", 0))
	conn, err := net.Dial("tcp", strings.TrimPrefix(ada.URL, "http://"))
	check(err)
	defer conn.Close()

	const edits, size = 3, 2_000_000
	var burst bytes.Buffer
	sentAt, body := headerOf(http.Get(ada.URL+"/v1/status")).Get(schema.HeaderTimeMs), noise.Bytes(size-1)
	for n := range edits {
		fmt.Fprintf(&burst, "PUT /v1/items/me/map?wait=1m HTTP/1.1\r\nHost: localhost\r\n%s: %s\r\nContent-Length: %d\r\n\r\n%s%d", schema.HeaderTimeMs, sentAt, size, body, n)
	}
	ada.MoveTo(1)
	go burst.WriteTo(conn) // a failure shows in the answers
	time.Sleep(core.AgeError + time.Second)
	ada.MoveTo(0)
	answers, last := bufio.NewReader(conn), ""
	for range edits {
		last = headerOf(http.ReadResponse(answers, nil)).Get(schema.HeaderVersion)
	}

	read := headerOf(http.Get(ada.URL + "/v1/items/me/map"))
	if got := read.Get(schema.HeaderVersion); got != last {
		t.Errorf("it reads version %s, and the last edit is %s", got, last)
	}
	if read.Get(schema.HeaderDisplaced) != "" {
		t.Error("an edit is displaced")
	}
}
