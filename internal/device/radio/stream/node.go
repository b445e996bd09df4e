package stream

import (
	"fmt"
	"net"
	"time"

	"example.com/cairn/internal/device/radio"
	"example.com/cairn/internal/model/wire"
)

// Radio is the node's end of a stream.
type Radio struct {
	conn    net.Conn
	socket  quietSocket
	batches batchReader
	in      radio.Input
	sending []byte
}

// Dial connects the named device to the lab, and waits for the skew of its clock.
// The rest of the lab's first batch is dropped, as the device was not yet listening.
func Dial(socket, device string) (_ *Radio, skew time.Duration, err error) {
	conn, err := net.DialUnix("unix", nil, &net.UnixAddr{Name: socket})
	if err != nil {
		return nil, 0, fmt.Errorf("reach the lab: %w", err)
	}
	defer func() {
		if err != nil {
			conn.Close()
		}
	}()
	raw, err := conn.SyscallConn()
	if err != nil {
		return nil, 0, err
	}
	r := &Radio{conn: conn, socket: quietSocket{raw}, batches: newBatchReader(quietSocket{raw})}
	if err := r.socket.writeAll(appendBatch(nil, func(w *wire.Writer) { w.String(device) })); err != nil {
		return nil, 0, err
	}
	if _, err := r.Receive(); err != nil {
		return nil, 0, err
	}
	return r, r.in.Skew, nil
}

// Receive waits for the lab's next batch, which is valid until the next call.
func (r *Radio) Receive() (*radio.Input, error) {
	batch, err := r.batches.next()
	if err != nil {
		return nil, fmt.Errorf("lost the lab: %w", err)
	}
	return &r.in, readInput(&batch, &r.in)
}

// Send writes one batch. Once it returns, the lab gets the batch even if the process is killed.
func (r *Radio) Send(out *radio.Output) error {
	r.sending = appendBatch(r.sending[:0], func(w *wire.Writer) { writeOutput(w, out) })
	return r.socket.writeAll(r.sending)
}

// Problems is always empty: the lab tells a node nothing about its faults.
func (r *Radio) Problems() []string { return nil }

// Close ends the stream.
func (r *Radio) Close() error { return r.conn.Close() }
