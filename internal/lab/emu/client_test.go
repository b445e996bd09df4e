package emu

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cairn/internal/device/nap"
	"example.com/cairn/internal/lab/district"
	"example.com/cairn/internal/lab/record"
)

// slowDevice takes its time to name a tip, and saves any write at once.
type slowDevice struct {
	takes    time.Duration
	tip      uint64
	sentOver string
}

func (d *slowDevice) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.Method == http.MethodGet {
		nap.For(r.Context(), d.takes)
	}
	if err := r.Context().Err(); err != nil {
		return nil, err
	}
	d.sentOver = r.Header.Get("Cairn-Sent-Over")
	body := io.NopCloser(strings.NewReader(fmt.Sprintf(`{"tip": %d}`, d.tip)))
	return &http.Response{StatusCode: http.StatusOK, Header: http.Header{"Cairn-Version": {fmt.Sprint(d.tip + 1)}}, Body: body}, nil
}

func TestAWriteToASlowDeviceIsNotSentOverNothing(t *testing.T) {
	c := &Config{Scenario: inLine(1, 0), Parts: 1}
	d := must(district.New(c.Scenario))(t)
	write := record.Op{Kind: record.Write}
	floor := d.NewClients().Floor(write)
	for takes, want := range map[time.Duration]uint64{3 * time.Second: floor + 1, time.Hour: floor} {
		synctest.Test(t, func(t *testing.T) {
			p, slow := newPart(c, d, nil, terms{}), &slowDevice{takes: takes, tip: floor + 1}
			p.client.transport.RegisterProtocol("http", slow)
			if row := p.client.send(t.Context(), p.devices[0], 0, write, nil); row.Outcome != record.Saved || row.Min != want || slow.sentOver != fmt.Sprint(want) {
				t.Errorf("with a tip that takes %v, the write is sent over %s and recorded as %+v; want %d", takes, slow.sentOver, row, want)
			}
		})
	}
}
