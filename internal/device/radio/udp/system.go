package udp

import (
	"errors"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// interfaces has a folder for each.
const interfaces = "/sys/class/net/"

// interfaceState is what Linux says of an interface. What cannot be read is zero, and is blamed for nothing.
type interfaceState struct {
	*net.Interface       // nil if there is none of that name
	unusable       error // why it cannot be found or opened

	wireless, hardBlocked, softBlocked bool
	dormant, ipv6Off                   bool
	addressFlags                       []uint64 // of each link-local address

	stack

	sent, dropped   uint64 // packets of all programs, on their way out
	marked, stopped uint64 // on their way in: those with the frames' traffic class, and those that had a route but reached no protocol
}

func readInterface(name string) (s interfaceState) {
	if s.Interface, s.unusable = net.InterfaceByName(name); s.unusable != nil {
		return s
	}
	switches, _ := filepath.Glob(interfaces + name + "/phy80211/rfkill*")
	for _, path := range switches {
		s.wireless, s.hardBlocked, s.softBlocked = true, isSet(path+"/hard"), isSet(path+"/soft")
	}
	s.dormant = firstWord(interfaces+name+"/operstate") == "dormant" && isSet(interfaces+name+"/carrier")
	s.ipv6Off = isSet("/proc/sys/net/ipv6/conf/" + name + "/disable_ipv6")
	for _, row := range readRows("/proc/net/if_inet6") {
		if len(row) == 6 && row[5] == name && strings.HasPrefix(row[0], "fe80") {
			s.addressFlags = append(s.addressFlags, number(row[4], 16))
		}
	}
	for _, row := range readRows("/proc/net/dev") {
		if len(row) > 12 && row[0] == name+":" {
			s.sent, s.dropped = number(row[10], 10), number(row[11], 10)+number(row[12], 10)
		}
	}
	counts := map[string]uint64{}
	for _, row := range readRows("/proc/net/dev_snmp6/" + name) {
		counts[row[0]] = number(row[len(row)-1], 10)
	}
	received, explained := counts["Ip6InReceives"], counts["Ip6InDelivers"]+counts["Ip6InNoRoutes"]
	s.marked, s.stopped = counts["Ip6InECT1Pkts"], received-min(explained, received)
	return s
}

// subscribe returns a file that gets a message whenever an interface or an address changes.
func subscribe() (*os.File, error) {
	fd, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_RAW|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, unix.NETLINK_ROUTE)
	if err != nil {
		return nil, err
	}
	if err := unix.Bind(fd, &unix.SockaddrNetlink{Family: unix.AF_NETLINK, Groups: unix.RTMGRP_LINK | unix.RTMGRP_IPV6_IFADDR}); err != nil {
		return nil, errors.Join(err, unix.Close(fd))
	}
	return os.NewFile(uintptr(fd), "netlink"), nil
}

// readRows returns the words of each line that has any.
func readRows(path string) (rows [][]string) {
	text, _ := os.ReadFile(path)
	for line := range strings.Lines(string(text)) {
		if row := strings.Fields(line); len(row) > 0 {
			rows = append(rows, row)
		}
	}
	return rows
}

func firstWord(path string) string {
	if rows := readRows(path); len(rows) > 0 {
		return rows[0][0]
	}
	return ""
}

func isSet(path string) bool { return firstWord(path) == "1" }

func number(text string, base int) uint64 {
	n, _ := strconv.ParseUint(text, base, 64)
	return n
}
