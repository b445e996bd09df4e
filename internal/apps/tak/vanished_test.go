package tak

import (
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"example.com/cairn/internal/testing/longtest"
)

// vanish has a phone hear no more, as out of Wi-Fi range.
func (p *phone) vanish() {
	dropAll := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET}}
	must(p.conn.(*net.TCPConn).SyscallConn()).Control(func(fd uintptr) {
		must(0, unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAll))
	})
}

func TestVanishedPhonesGiveWayToAnEmergency(t *testing.T) { // bug 1356
	longtest.Slow(t)
	s := newStations(t, "ada", "bo")
	chief := s[0].connect()
	for range maxSessions - 1 {
		s[0].connect().vanish()
	}
	eventually(t, "all places are taken", func() bool { return s[0].server.sessions.Load() == maxSessions })
	chief.send(marker("gate", "open", time.Now()))
	s[0].connect().send(emergency("medic-9-1-1", "trapped", time.Now()))
	chief.see("medic-9-1-1", "trapped")
}

func TestAVanishedPhoneIsNotShownWithItsDevice(t *testing.T) { // bug 1356
	longtest.Only(t, "it outlasts stallTimeout")
	s := newStations(t, "ada", "bo")
	chief, medic := s[0].connect(), s[1].connect()
	chief.see("cairn-bo", `callsign="bo"`)
	medic.send(report("phone-7", "Medic"))
	chief.see("cairn-bo", "t-x-d-d")
	medic.vanish()
	chief.send(marker("gate", "open", time.Now()))
	time.Sleep(stallTimeout)
	chief.see("cairn-bo", `callsign="bo"`)
}
