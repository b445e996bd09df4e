package emu

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"sync"

	"example.com/cairn/internal/lab/district"
	"example.com/cairn/internal/lab/scenario"
)

// playForecasts tells the part's devices who their crews are, and where they are going. One that is down is not told.
func (p *part) playForecasts(ctx context.Context) {
	var requests sync.WaitGroup
	defer requests.Wait()
	for _, f := range p.district.Forecasts {
		if d := p.device(f.Device); d != nil && f.At+f.Lasts > p.clock.now() && p.clock.sleepUntil(ctx, f.At) {
			requests.Go(func() { p.forecast(ctx, d, f) })
		}
	}
}

func (p *part) forecast(ctx context.Context, d *device, f scenario.Forecast) {
	crew := url.Values{"member": p.district.CrewOf(f.Device)}
	if d.put(ctx, "its crew", "/v1/crew?"+crew.Encode()) {
		d.put(ctx, "a forecast", fmt.Sprintf("/v1/next?near=%s&within=%f&for=%dms&empty=ok", inDegrees(f.Place()), f.WithinM, f.Lasts.Milliseconds()))
	}
}

// put tells a device something, and reports whether it answered.
func (d *device) put(ctx context.Context, what, path string) (answered bool) {
	ctx, cancel := context.WithTimeout(ctx, district.Patience)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPut, d.url()+path, nil)
	if err != nil {
		d.part.stop(err)
		return false
	}
	response, err := d.part.client.transport.RoundTrip(request)
	if err != nil {
		return false
	}
	if response.Body.Close(); response.StatusCode >= http.StatusMultipleChoices {
		d.part.outbox.note("%s refused %s with %s", d.name, what, response.Status)
	}
	return true
}
