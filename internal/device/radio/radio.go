// Package radio is the seam between a node and whatever carries its frames.
package radio

import (
	"errors"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

// What every radio can carry.
const (
	MaxFrameBytes = wire.MaxFrameBytes
	QueueFrames   = wire.QueueFrames
)

// MaxFrameWait is how long a heard frame may wait for its node. Frames carry
// ages, and word of who is in reach, which a longer wait would make wrong.
const MaxFrameWait = time.Second

// ErrUnfit means that an interface is missing, or of a kind that cannot carry frames.
var ErrUnfit = errors.New("the interface cannot be used")

// Input is what a radio has for its node at one moment.
type Input struct {
	Frames    [][]byte // heard
	Late      int      // frames that the radio itself dropped, as they had waited too long
	Left      int      // frames that left the queue, sent or not
	Rate      int      // if not 0, the channel's rate as newly measured, in bits a second
	Group     uint32   // if not 0, the label of the group in which a virtual radio has put the device
	HearsPart bool     // with a Group: that radio reaches devices which it has not made neighbours
	Apart     bool     // with a Group: a jam has long kept that radio from some of them
	Forged    int      // announcements that were dropped as forged, malformed or of another incident
	HasFix    bool     // Fix is a fresh reading, which may be the unknown place
	Fix       item.Place
	Skew      time.Duration // how far the lab sets the node's wall clock from the machine's
	At        time.Duration // Uptime when this was ready
}

// Output is what a node has for its radio. Only the lab reads more than the frames.
type Output struct {
	Frames   []core.Frame
	Holdings []core.Holding
	Regroups int
	At       time.Duration // Uptime when this was ready
}

// Empty reports whether there is nothing to pass on.
func (o *Output) Empty() bool { return len(o.Frames) == 0 && len(o.Holdings) == 0 && o.Regroups == 0 }

// Radio broadcasts and hears frames.
type Radio interface {
	// Receive waits for input, which is valid until the next call.
	Receive() (*Input, error)
	// Send queues frames. Each is counted in a later Input.Left, even if it is refused.
	Send(*Output) error
	// Problems has a sentence for each thing that is wrong with the radio.
	Problems() []string
	// Close makes Receive fail.
	Close() error
}

// Uptime is the time since the machine booted. Unlike Go's monotonic clock it
// counts suspend, and every process on the machine agrees on it.
func Uptime() time.Duration {
	var now unix.Timespec
	// The call cannot block or fail, and made raw it does not wake the runtime's monitor thread.
	unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(&now)), 0)
	return time.Duration(now.Nano())
}
