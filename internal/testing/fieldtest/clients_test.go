package fieldtest

import (
	"fmt"
	"net"
	"net/http"
	"net/url"
	"os"
	"strings"
	"testing"

	"example.com/cairn/internal/device/api/schema"
)

func (d *device) command(args ...string) string {
	d.Helper()
	return d.run(append([]string{"ip", "netns", "exec", d.namespace, "env", "XDG_STATE_HOME=" + d.path("state"), d.path("cairn")}, args...)...)
}

func TestOneClientCannotLockOutAnothersReadOfAHeldItem(t *testing.T) {
	t.Parallel()
	f := newField(t)
	f.connect(0, [2]string{"ada", "bob"})
	ada, _ := f.addDevice("ada", "flood"), f.addDevice("bob", "flood")
	ada.saves("note", "gas")
	const rest = " HTTP/1.1\r\nHost: localhost\r\n\r\n"
	for what, sent := range map[string]string{
		"waiting reads": "GET /v1/items/bob/none?min=1&wait=5m" + rest, "idle connections": "GET /v1/status" + rest,
		"silent connections": "", "half requests": "GET /v1/sta",
		"idle HTTP/2 connections": "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\x00\x00\x00\x04\x00\x00\x00\x00\x00",
	} {
		var hogged []net.Conn
		for range 2500 {
			conn, err := ada.dial(t.Context(), "tcp", schema.DefaultAddress)
			f.check(err)
			fmt.Fprint(conn, sent)
			hogged = append(hogged, conn)
		}
		if status, answer := ada.call("GET", "/v1/items/me/note?min=0", ""); status != http.StatusOK || answer != "gas" {
			t.Errorf("beside %s: %d %s", what, status, answer)
		}
		for _, conn := range hogged {
			conn.Close()
		}
	}
}

func TestAFolderFromAMacAnswersToTypedNames(t *testing.T) {
	t.Parallel()
	const typed, fromMac = "M\u00fchle", "Mu\u0308hle"
	f := newField(t)
	f.connect(0, [2]string{"ada", "bob"})
	ada, bob := f.addDevice("ada", "flood"), f.addDevice("bob", "flood")
	ada.saves("maps/"+url.PathEscape(fromMac), "old")
	bob.reads("ada/maps/"+url.PathEscape(typed), "old")
	f.check(os.WriteFile(f.path("new"), []byte("new"), 0o600))
	ada.command("put", "maps/"+typed, f.path("new"), "--wait", "1m")
	bob.reads("ada/maps/"+url.PathEscape(fromMac), "new")
	for _, args := range [][]string{{"ls", "maps/M\u00fc"}, {"ls", "--search", "ADA m\u00fchle"}} {
		if listed := bob.command(args...); strings.Count(listed, "ada/maps/") != 1 {
			t.Errorf("%q lists %s", args, listed)
		}
	}

	// A program may still store both, and each then answers to its own spelling.
	ada.saves("maps/"+url.PathEscape(typed), "second")
	bob.reads("ada/maps/"+url.PathEscape(typed), "second")
	bob.reads("ada/maps/"+url.PathEscape(fromMac), "new")
}

func TestNoMetricAppearsOnlyAfterTheStart(t *testing.T) {
	t.Parallel()
	f := newField(t)
	ada := f.addDevice("ada", "flood")
	_, first := ada.call("GET", "/metrics", "")
	f.connect(0, [2]string{"ada", "bob"})
	bob := f.addDevice("bob", "flood")
	ada.saves("map", randomBody(100_000))
	bob.saves("note", "gas")
	_, later := ada.call("GET", "/metrics", "")
	for line := range strings.Lines(later) {
		if series, _, _ := strings.Cut(line, " "); !strings.Contains(first, series+" ") {
			t.Errorf("the first scrape lacked %s", series)
		}
	}
	if !strings.Contains(first, "\ncairn_writes_saved_total 0\n") || !strings.Contains(later, "\ncairn_writes_saved_total 1\n") {
		t.Errorf("before a write:\n%s\nafter it:\n%s", first, later)
	}
}
