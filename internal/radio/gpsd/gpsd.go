// Package gpsd follows a device's position through the gpsd daemon.
package gpsd

import (
	"bufio"
	"context"
	"encoding/json"
	"io"
	"math"
	"net"
	"time"

	"example.com/cairn/internal/item"
)

// DefaultAddress is where gpsd listens.
const DefaultAddress = "127.0.0.1:2947"

const (
	watchCommand = `?WATCH={"enable":true,"json":true}` + "\n"
	redialAfter  = 5 * time.Second
	staleAfter   = 5 * time.Second        // a receiver that is silent this long has lost its fix
	minGap       = 900 * time.Millisecond // thins receivers that report ten times a second
	twoDimension = 2                      // gpsd's lowest mode with a position
)

// Follow reports the position about once a second until ctx ends, and the
// unknown place when the fix is lost. It waits for a gpsd that is not there yet.
func Follow(ctx context.Context, address string, report func(item.Place)) {
	dialer := net.Dialer{Timeout: redialAfter}
	for {
		if conn, err := dialer.DialContext(ctx, "tcp", address); err == nil {
			watch(ctx, conn, report)
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(redialAfter):
		}
	}
}

// watch reads reports until conn or ctx ends.
func watch(ctx context.Context, conn net.Conn, report func(item.Place)) {
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	if _, err := io.WriteString(conn, watchCommand); err != nil {
		return
	}
	lose := func() { report(item.Place{}) }
	defer lose()
	stale := time.AfterFunc(staleAfter, lose)
	defer stale.Stop()
	var last time.Time
	for lines := bufio.NewScanner(conn); lines.Scan(); {
		if place := parse(lines.Bytes()); place.Known && time.Since(last) >= minGap {
			last = time.Now()
			stale.Reset(staleAfter)
			report(place)
		}
	}
}

// parse returns the position in one line from gpsd, if it has one.
func parse(line []byte) item.Place {
	var r struct {
		Class    string
		Mode     int
		Lat, Lon *float64
	}
	if json.Unmarshal(line, &r) != nil || r.Class != "TPV" || r.Mode < twoDimension ||
		r.Lat == nil || r.Lon == nil || math.Abs(*r.Lat) > 90 || math.Abs(*r.Lon) > 180 {
		return item.Place{}
	}
	return item.PlaceAt(*r.Lat, *r.Lon)
}
