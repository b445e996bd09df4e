package stream

import (
	"io"
	"syscall"
	"unsafe"
)

// quietSocket reads and writes without telling Go's scheduler, which is safe
// because the socket never blocks. An ordinary system call wakes the runtime's
// monitor thread, and at a batch a tick that costs more than the node's own work.
type quietSocket struct{ syscall.RawConn }

func (s quietSocket) Read(b []byte) (int, error) {
	n, err := transfer(s.RawConn.Read, syscall.SYS_READ, b)
	if n == 0 && err == nil {
		return 0, io.EOF
	}
	return n, err
}

func (s quietSocket) writeAll(b []byte) error {
	for len(b) > 0 {
		n, err := transfer(s.RawConn.Write, syscall.SYS_WRITE, b)
		if err != nil {
			return err
		}
		b = b[n:]
	}
	return nil
}

// transfer makes one call on a non-empty b, once the socket is ready for it.
func transfer(whenReady func(func(fd uintptr) bool) error, call uintptr, b []byte) (int, error) {
	var n uintptr
	var errno syscall.Errno
	err := whenReady(func(fd uintptr) bool {
		n, _, errno = syscall.RawSyscall(call, fd, uintptr(unsafe.Pointer(&b[0])), uintptr(len(b)))
		return errno != syscall.EAGAIN
	})
	if err != nil {
		return 0, err
	}
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}
