// Package gpsd follows a device's position through the gpsd daemon.
package gpsd

import (
	"bufio"
	"context"
	"io"
	"net"
	"time"

	"example.com/cairn/internal/model/item"
)

// DefaultAddress is where gpsd listens.
const DefaultAddress = "127.0.0.1:2947"

const (
	watchCommand = `?WATCH={"enable":true,"json":true}` + "\n"
	redialAfter  = 5 * time.Second
	staleAfter   = 5 * time.Second        // a receiver that is silent this long has lost its fix
	minGap       = 900 * time.Millisecond // thins receivers that report ten times a second
)

// Follow reports the position about once a second until ctx ends, and the
// unknown place when the fix is lost. It waits for a gpsd that is not there yet.
func Follow(ctx context.Context, address string, report func(item.Place)) {
	dialer := net.Dialer{Timeout: redialAfter}
	for {
		if conn, err := dialer.DialContext(ctx, "tcp", address); err == nil {
			if paused := watch(ctx, conn, report); paused {
				continue
			}
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(redialAfter):
		}
	}
}

// watch reads reports until conn or ctx ends, or the program has been paused. Those that lay in the socket meanwhile would pass for fresh.
func watch(ctx context.Context, conn net.Conn, report func(item.Place)) (paused bool) {
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	if _, err := io.WriteString(conn, watchCommand); err != nil {
		return false
	}
	lose := func() { report(item.Place{}) }
	defer lose()
	stale := time.AfterFunc(staleAfter, lose)
	defer stale.Stop()
	var last time.Time
	var chosen string
	reader := &wakefulReader{conn, time.Now()}
	for lines := bufio.NewScanner(reader); lines.Scan() && !reader.wasPaused(); {
		place, receiver := parse(lines.Bytes())
		// Two receivers disagree by metres, and to alternate between them would look like movement.
		if gap := time.Since(last); place.Known && (gap >= staleAfter || gap >= minGap && receiver == chosen) {
			last, chosen = time.Now(), receiver
			stale.Reset(staleAfter)
			report(place)
		}
	}
	return reader.wasPaused()
}
