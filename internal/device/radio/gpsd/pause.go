package gpsd

import (
	"errors"
	"net"
	"os"
	"time"
)

const lookEvery, pausedAfter = time.Second, 3 * time.Second

var errPaused = errors.New("the program was paused")

// wakefulReader looks at the clock while it waits, which tells a pause of the program from a silent receiver.
type wakefulReader struct {
	conn   net.Conn
	looked time.Time
}

func (r *wakefulReader) wasPaused() bool { return time.Since(r.looked) > pausedAfter }

func (r *wakefulReader) Read(p []byte) (int, error) {
	for {
		if err := r.conn.SetReadDeadline(r.looked.Add(lookEvery)); err != nil {
			return 0, err
		}
		n, err := r.conn.Read(p)
		if r.wasPaused() {
			return 0, errPaused
		}
		if r.looked = time.Now(); !errors.Is(err, os.ErrDeadlineExceeded) {
			return n, err
		}
	}
}
