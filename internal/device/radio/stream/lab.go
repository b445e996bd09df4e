package stream

import (
	"errors"
	"net"
	"syscall"
	"time"

	"example.com/cairn/internal/device/radio"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

const greetingTimeout = 30 * time.Second

// Port is the lab's end of a stream. One goroutine may Send while another Receives.
type Port struct {
	Device string // the name that the node gave

	conn    *net.UnixConn
	raw     syscall.RawConn
	batches batchReader
	unsent  []byte // the rest of a batch that the socket had no room for
	owed    int    // Left of the batches that were dropped
}

// Greet reads the name of a node that has just connected, and lets it start with
// its wall clock set skew(name) from the machine's. On failure it closes conn.
func Greet(conn *net.UnixConn, skew func(device string) time.Duration) (_ *Port, err error) {
	defer func() {
		if err != nil {
			conn.Close()
		}
	}()
	p := &Port{conn: conn, batches: newBatchReader(conn)}
	if p.raw, err = conn.SyscallConn(); err != nil {
		return nil, err
	}
	if err := conn.SetReadDeadline(time.Now().Add(greetingTimeout)); err != nil {
		return nil, err
	}
	greeting, err := p.batches.next()
	if err != nil {
		return nil, err
	}
	p.Device = greeting.String(item.MaxOwnerBytes)
	if err := errors.Join(verdict(&greeting), conn.SetReadDeadline(time.Time{})); err != nil {
		return nil, err
	}
	return p, p.Send(radio.Input{Skew: skew(p.Device)})
}

// Send passes one tick to the node, and stamps its At. Every batch must carry the
// current Skew. Send never waits: while a paused node leaves its socket full,
// frames and fixes are lost, and Left is carried over to a later batch.
func (p *Port) Send(in radio.Input) error {
	p.owed += in.Left
	if err := p.flush(); err != nil || len(p.unsent) > 0 {
		return err
	}
	in.At, in.Left, p.owed = radio.Uptime(), p.owed, 0
	p.unsent = appendBatch(p.unsent, func(w *wire.Writer) { writeInput(w, &in) })
	return p.flush()
}

func (p *Port) flush() (err error) {
	if len(p.unsent) == 0 {
		return nil
	}
	written := 0
	closed := p.raw.Write(func(fd uintptr) bool {
		written, err = syscall.Write(int(fd), p.unsent)
		return true
	})
	if err == syscall.EAGAIN || err == syscall.EINTR {
		return nil
	}
	p.unsent = p.unsent[:copy(p.unsent, p.unsent[max(written, 0):])]
	return errors.Join(closed, err)
}

// Receive waits for the node's next batch, which the caller may keep.
// It fails once the node has gone and all that it wrote has been read.
func (p *Port) Receive() (*radio.Output, error) {
	batch, err := p.batches.next()
	if err != nil {
		return nil, err
	}
	return readOutput(&batch)
}

// Close ends the stream, which makes the node exit.
func (p *Port) Close() error { return p.conn.Close() }
