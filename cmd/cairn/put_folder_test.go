package main

import (
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path"
	"testing"
	"testing/fstest"
	"testing/synctest"
	"time"

	"github.com/spf13/pflag"

	"example.com/cairn/client"
	"example.com/cairn/internal/device/api/schema"
)

// deserted is a device whose neighbour walks off: the item "sent" has left it, and any other write finds it alone.
type deserted struct{}

func (deserted) RoundTrip(r *http.Request) (*http.Response, error) {
	status, body := http.StatusOK, any(map[string]string{"device": "ada"})
	switch {
	case r.URL.Path == "/v1/status", r.URL.Path == "/v1/outbox":
	case r.Method != http.MethodPut:
		status, body = http.StatusNotFound, schema.Error{Error: schema.NotFound}
	case path.Base(r.URL.Path) == "sent":
		time.Sleep(schema.DefaultWait)
		status, body = http.StatusGatewayTimeout, schema.Error{Error: schema.Unconfirmed, Reason: "in-progress"}
	default:
		time.Sleep(time.Second)
		status, body = http.StatusServiceUnavailable, schema.Error{Error: schema.NotSaved, Reason: "alone"}
	}
	w := httptest.NewRecorder()
	w.Header().Set(schema.HeaderIncident, "flood")
	w.WriteHeader(status)
	err := json.NewEncoder(w).Encode(body)
	return w.Result(), err
}

func TestAFolderWithAnUnconfirmedFileIsNotCalledNotSaved(t *testing.T) {
	folder := t.TempDir()
	if err := os.CopyFS(folder, fstest.MapFS{"sent": {Data: []byte("one")}, "unsent": {Data: []byte("two")}}); err != nil {
		t.Fatal(err)
	}
	synctest.Test(t, func(t *testing.T) {
		device, err := client.New(client.Config{HTTP: &http.Client{Transport: deserted{}}})
		if err != nil {
			t.Fatal(err)
		}
		var put putOptions
		put.add(pflag.NewFlagSet("put", pflag.ContinueOnError))
		err = explain(put.run(&session{Client: device, unseen: device, ctx: t.Context(), out: io.Discard, log: io.Discard, rawLog: io.Discard}, []string{"notes", folder}))
		if exit, _ := errors.AsType[exitError](err); exit.code != exitUnconfirmed {
			t.Errorf("exit code %d, want %d: %v", exit.code, exitUnconfirmed, err)
		}
	})
}
